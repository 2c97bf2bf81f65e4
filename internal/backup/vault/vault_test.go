package vault_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/backup/vault"
	"github.com/lanternway/lethe/internal/wire"
)

const chunk, secret = "backups/1/chunk", "green tea"

func random(b []byte) { _, _ = rand.Read(b) }

var first, second = vault.NewKey(random), vault.NewKey(random)

// with returns the target as a process sees it whose cluster knows it to be encrypted.
func with(b backup.Bucket, keys ...vault.Key) backup.Vault {
	return (&vault.Keeper{Keys: keys, Random: random}).Wrap(b, wire.TargetIdentity{Encrypted: true})
}

// unknown returns it as one sees it that knows nothing of it, or knows it to be plain.
func unknown(b backup.Bucket, keys ...vault.Key) backup.Vault {
	return (&vault.Keeper{Keys: keys, Random: random}).Wrap(b, wire.TargetIdentity{})
}

func identityOf(t *testing.T, raw backup.Bucket) wire.TargetIdentity {
	v := with(raw, first, second)
	check(t, backup.Unlock(v, false))
	return wire.TargetIdentity{Encrypted: true, DataKey: v.Keys().Data}
}

// pulse is that of a leader which wants a key.
func pulse(raw backup.Bucket, known wire.TargetIdentity, key vault.Key) error {
	_, err := backup.Run(with(raw, first, second), &wire.Task{Kind: wire.PulseTask, Stream: 1, Identity: known, Key: key.String()}, 1, 1)
	return err
}

func check(t testing.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func run(b backup.Bucket, kind wire.TaskKind, stream uint64, key string) error {
	_, err := backup.Run(b, &wire.Task{Kind: kind, Stream: stream, Key: key}, 1, 1)
	return err
}

// newTarget is encrypted with the first key, and holds a chunk.
func newTarget(t testing.TB) membucket.Bucket {
	raw := membucket.Bucket{}
	check(t, run(unknown(raw, first), wire.OwnTask, 1, first.String()))
	check(t, with(raw, first).Put(chunk, []byte(secret)))
	return raw
}

func expectContent(t *testing.T, b backup.Bucket, name, want string) {
	t.Helper()
	if found, err := b.Get(name); err != nil || found[0] == nil || string(found[0]) != want {
		t.Errorf("%s reads as %q, %v", name, found, err)
	}
}

func expectAllEncrypted(t *testing.T, raw membucket.Bucket) {
	t.Helper()
	for name, object := range raw {
		if !bytes.HasPrefix(object, []byte("lethe encrypted")) || bytes.Contains(object, []byte(secret)) || bytes.Contains(object, []byte("lethe backup")) {
			t.Errorf("%s is %q", name, object)
		}
	}
}

func TestOnlyTheKeyReadsOrWritesATarget(t *testing.T) {
	raw := newTarget(t)
	check(t, with(raw, first).Put("empty", nil))
	expectAllEncrypted(t, raw)
	expectContent(t, with(raw, second, first), chunk, secret)
	expectContent(t, with(raw, first), "empty", "")
	before := maps.Clone(raw)
	for want, keys := range map[error][]vault.Key{vault.ErrNoKey: nil, vault.ErrWrongKey: {second}} {
		_, get := with(raw, keys...).Get(chunk)
		_, list := backup.List(with(raw, keys...))
		for i, err := range []error{
			get, list, with(raw, keys...).Put("new", []byte(secret)), with(raw, keys...).Swap("new", nil, []byte(secret)),
			run(unknown(raw, keys...), wire.ListenTask, 2, ""), run(unknown(raw, keys...), wire.PlanTask, 2, ""), run(with(raw, keys...), wire.VacateTask, 1, ""),
			run(unknown(raw, keys...), wire.OwnTask, 2, second.String()),
		} {
			if !errors.Is(err, want) || errors.Is(err, backup.ErrDamaged) || !strings.Contains(err.Error(), first.String()) {
				t.Errorf("call %d with %v: %v", i, keys, err)
			}
		}
	}
	if !maps.EqualFunc(raw, before, bytes.Equal) {
		t.Error("the target has been changed without its key")
	}
}

func TestEveryChangeOfAnObjectIsDamage(t *testing.T) {
	raw, foreign := newTarget(t), newTarget(t)
	for _, name := range []string{chunk, backup.LineageName} {
		whole := raw[name]
		forgeries := [][]byte{[]byte(secret), append(bytes.Clone(whole), 0)}
		if name == chunk {
			forgeries = append(forgeries, raw["pulse"], foreign[chunk])
		}
		for i := range whole {
			flipped := bytes.Clone(whole)
			flipped[i] ^= 1
			forgeries = append(forgeries, flipped, whole[:i])
		}
		for _, raw[name] = range forgeries {
			found, err := with(raw, first).Get(name)
			if readsEmpty := err == nil && found[0] != nil && len(found[0]) == 0; !readsEmpty && !errors.Is(err, backup.ErrDamaged) {
				t.Fatalf("%s as %q reads as %q, %v", name, raw[name], found, err)
			}
		}
		raw[name] = whole
	}
}

func TestATargetCannotBeMadeToPassForPlain(t *testing.T) {
	plain := membucket.Bucket{}
	check(t, run(plain, wire.OwnTask, 1, ""))
	for _, raw := range []membucket.Bucket{plain, {}} {
		for _, v := range []backup.Vault{with(raw), with(raw, first)} {
			if v.Put("note", []byte(secret)) == nil || v.Swap(backup.LineageName, nil, []byte(secret)) == nil || raw["note"] != nil {
				t.Errorf("plain text was written: %q", raw)
			}
		}
	}
}

// An overtaken target has something happen just before its next swap.
type overtaken struct {
	membucket.Bucket
	by func()
}

func (o overtaken) Swap(name string, old, data []byte) error {
	o.by()
	return o.Bucket.Swap(name, old, data)
}

func TestASwapGoesByTheContent(t *testing.T) {
	raw := newTarget(t)
	late := overtaken{raw, func() { check(t, with(raw, first).Swap(chunk, []byte(secret), []byte("won"))) }}
	for i, err := range []error{
		with(raw, first).Swap(chunk, nil, []byte("lost")),
		with(raw, first).Swap(chunk, []byte("other"), []byte("lost")),
		with(raw, first).Swap("absent", []byte(secret), []byte("lost")),
		with(late, first).Swap(chunk, []byte(secret), []byte("lost")),
	} {
		if !errors.Is(err, backup.ErrChanged) {
			t.Errorf("swap %d: %v", i, err)
		}
	}
	expectContent(t, with(raw, first), chunk, "won")
}

func TestAChangeOfKeyNeedsAndAdmitsOnlyTheNewOne(t *testing.T) {
	raw := newTarget(t)
	before := identityOf(t, raw)
	underWay, former := with(raw, second, first), raw[backup.LineageName]
	expectContent(t, underWay, chunk, secret)
	if err := run(unknown(raw, second, first), wire.OwnTask, 2, second.String()); err == nil || !bytes.Equal(former, raw[backup.LineageName]) {
		t.Fatalf("another cluster has changed the key: %v", err)
	}
	check(t, pulse(raw, before, second))
	check(t, pulse(raw, before, first)) // of a leader that was paused
	check(t, underWay.Put("late", []byte(secret)))
	check(t, with(raw, second).Put("new", []byte(secret)))
	for _, name := range []string{chunk, "late", "new"} {
		expectContent(t, with(raw, second), name, secret)
		expectContent(t, underWay, name, secret)
	}
	if _, err := with(raw, first).Get(chunk); !errors.Is(err, vault.ErrWrongKey) {
		t.Errorf("with the former key: %v", err)
	}
	raw[backup.LineageName] = former
	expectContent(t, with(raw, first), "new", "") // even with a copy of the former lineage
}

// The operator drops whichever key the status calls not needed.
func TestAPulseThatFailsStillReportsItsChangeOfKey(t *testing.T) {
	raw := newTarget(t)
	task := &wire.Task{Kind: wire.PulseTask, Stream: 1, Identity: identityOf(t, raw), Key: second.String(), Newest: 1}
	if result, err := backup.Run(with(raw, first, second), task, 1, 1); !errors.Is(err, backup.ErrBehind) || result.Keys.Operator != second.String() {
		t.Errorf("it reports %+v, %v", result.Keys, err)
	}
}

func TestAKeeperWritesUnderNoKeyThatIsOutdatedOrLost(t *testing.T) {
	raw := newTarget(t)
	keeper, before, former := &vault.Keeper{Keys: vault.Keys{first, second}, Random: random}, identityOf(t, raw), maps.Clone(raw)
	expectContent(t, keeper.Wrap(raw, before), chunk, secret)
	check(t, pulse(raw, before, second))
	after := identityOf(t, raw)
	check(t, keeper.Wrap(raw, after).Put("new", []byte(secret)))
	former["new"] = raw["new"]
	expectContent(t, with(former, first), "new", "")

	if _, err := keeper.Wrap(former, after).Get(backup.LineageName); !errors.Is(err, backup.ErrBehind) {
		t.Errorf("at a target that was put back to before the change: %v", err)
	}
	check(t, keeper.Wrap(former, before).Put("adopted", []byte(secret)))
	expectContent(t, with(former, first), "adopted", secret)
}

func TestAPlainTargetIsEncryptedOnlyOnceItIsUnused(t *testing.T) {
	raw := membucket.Bucket{}
	check(t, run(unknown(raw), wire.OwnTask, 1, ""))
	if run(unknown(raw, first), wire.OwnTask, 1, first.String()) == nil {
		t.Error("a target that was taken up plain passes for an encrypted one")
	}
	check(t, unknown(raw, first).Put(chunk, []byte(secret)))
	expectContent(t, raw, chunk, secret)
	check(t, errors.Join(raw.Delete(chunk), run(unknown(raw, first), wire.VacateTask, 1, "")))
	check(t, run(unknown(raw, first), wire.OwnTask, 2, first.String()))
	expectAllEncrypted(t, raw)
	check(t, run(with(raw, first), wire.VacateTask, 2, ""))
	if run(unknown(raw, first), wire.OwnTask, 3, "") == nil {
		t.Error("an encrypted target passes for a plain one")
	}
}

func BenchmarkPutAndGet(b *testing.B) {
	for _, size := range []int{300, 2 << 20} {
		v, content := with(newTarget(b), first), make([]byte, size)
		b.Run(fmt.Sprint("put/", size), func(b *testing.B) {
			for b.SetBytes(int64(size)); b.Loop(); {
				check(b, v.Put(chunk, content))
			}
		})
		b.Run(fmt.Sprint("get/", size), func(b *testing.B) {
			for b.SetBytes(int64(size)); b.Loop(); {
				_, err := v.Get(chunk)
				check(b, err)
			}
		})
	}
}
