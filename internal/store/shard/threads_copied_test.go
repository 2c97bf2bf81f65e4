package shard_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAnOlderFileRevivesNoThreadThatALaterOneEnded(t *testing.T) {
	for _, first := range []time.Duration{time.Hour, 150 * time.Second} { // the later one shortens it here, or prolongs it
		from, to := newSite(t, 1, memory.StoreVersion), newSite(t, 2, memory.StoreVersion)
		from.ok("ana", say("t/1/a", ttl(first)), say("t/1/b", ttl(first)))
		to.takes(from.file(), "saved", "saved")
		pass(time.Minute, from, to)
		from.ok("ana", say("t/1/c", ttl(time.Hour)))
		older := from.file()
		pass(time.Minute, from, to)
		from.ok("ana", say("t/1/c", ttl(time.Minute)))
		to.takes(from.file(), "saved", "unchanged", "saved")
		pass(50*time.Second, from, to)
		from.ok("ana", say("t/1/c", ttl(time.Hour)))
		pass(time.Minute, from, to)
		to.takes(older, "changed", "changed", "changed")
		to.holds("ana")
		to.takes(from.file(), "saved", "saved", "saved") // its source has kept it alive
	}
}

func TestARestoredThreadKeepsTheOnlyRecordThatItWasShortenedBy(t *testing.T) {
	k := newKept(t)
	k.ok("ana", say("t/1/a", forever))
	k.backUp()
	k.ok("ana", say("t/1/a", ttl(time.Hour)))
	k.ship()
	r := k.restored()
	r.now = max(r.now, k.now)
	r.ok("ana", say("t/1/b", ttl(3*time.Hour)))
	r.wait(2 * time.Hour)
	r.holds("ana", "t/1/b", "t/1/a")
}

func TestARestoreGoesByTheLifetimeThatAnOlderLineHasJoined(t *testing.T) {
	for _, c := range []struct {
		line, thread memory.Lifetime
		left         []string
	}{{forever, ttl(time.Hour), nil}, {ttl(time.Hour), forever, []string{"t/1/a"}}} {
		from, to := newSite(t, 1, memory.StoreVersion), &site{bench: newBench(t), hasher: hasher, owner: "ana"}
		k := to.withTarget()
		to.ok("ana", put("t/1/a", "1", forever))
		k.backUp()
		pass(time.Minute, from, to)
		from.ok("ana", say("t/1/a", c.line))
		pass(time.Minute, from, to)
		to.ok("ana", say("t/1/b", c.thread))
		to.takes(from.file(), "saved")
		to.wait(2 * time.Hour)
		to.restoreFrom(k)
		to.holds("ana", c.left...)
	}
}

func TestAThreadThatWasShortenedHereIsNotImportedAgainAfterARestore(t *testing.T) {
	from, to := newSite(t, 1, memory.StoreVersion), &site{bench: newBench(t), hasher: hasher, owner: "ana"}
	k := to.withTarget()
	k.backUp()
	from.ok("ana", say("t/1/a", forever))
	file := from.file()
	to.takes(file, "saved")
	to.ok("ana", say("t/1/b", ttl(time.Minute)))
	to.wait(time.Hour)
	to.restoreFrom(k)
	to.takes(file, "conflict") // nothing shows that it has been here
	to.holds("ana")
}

// Each record of a thread has a plain twin, which is touched at each of the thread's puts.
func TestAThreadGoesAsIfEachPutTouchedAllOfIt(t *testing.T) {
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 66, 837, 850, 983, 1330, 1372} { // the last six have failed
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, rng := &site{bench: newBench(t), hasher: hasher, owner: "ana"}, rand.New(rand.NewPCG(seed, 0))
			k, top, next := s.withTarget(), "t", ""
			k.backUp()
			for step := range 80 {
				name := []string{top, cmp.Or(next, top)}[rng.IntN(2)]
				thread := fmt.Sprint(name, "/", rng.IntN(2))
				part := fmt.Sprint(thread, "/", rng.IntN(2))
				path := fmt.Sprint(part, "/", rng.IntN(3))
				draw := rng.IntN(16)
				switch {
				case draw == 0 && next == "":
					next = fmt.Sprint("t", step)
					s.run(renaming(top, next), wire.Check, wire.Move)
				case draw == 0:
					s.run(renaming(top, next), wire.Commit)
					top, next = next, ""
				case draw == 1 && next != "":
					s.run(renaming(top, next), wire.Audit, wire.Restore)
					next = ""
				case draw == 2:
					s.setPolicies(wire.Policy{Namespace: ns([]string{name, thread, part}[rng.IntN(3)]), MaxTTLSeconds: 30 + 60*rng.Int64N(3)})
				case draw == 3:
					s.setPolicies()
				case draw == 4:
					s.sweep()
				case draw == 5:
					s.ok("ana", [][]wire.Op{{eraseNamespace(part)}, {on(wire.EraseKey, path), on(wire.EraseKey, path+"'")}}[rng.IntN(2)]...)
				case draw == 6:
					k.backUp()
				case draw == 7 && next == "" && step%2 == 0:
					k = s.restoreFrom(k)
					k.backUp()
				case draw < 11:
					s.wait(time.Duration(1+rng.IntN(2)) * time.Minute)
				default:
					s.sayBesideTwins(thread, path, []memory.Lifetime{forever, ttl(90 * time.Second), ttl(330 * time.Second)}[rng.IntN(3)])
				}
				s.twinsAgree()
			}
			s.ok("ana", wire.Op{Kind: wire.EraseOwner})
			s.wait(time.Hour)
			s.storesNothing()
		})
	}
}

func (b *bench) sayBesideTwins(thread, path string, lifetime memory.Lifetime) {
	var touches []wire.Op
	for _, r := range records(b.ok("ana", list(thread, wire.MaxLimit))) {
		if strings.HasSuffix(r.Key, "'") {
			touches = append(touches, wire.Op{Kind: wire.Touch, Namespace: r.Namespace, Key: r.Key, Lifetime: lifetime})
		}
	}
	b.ok("ana", append(touches, say(path, lifetime), put(path+"'", "1", lifetime))...)
	b.listsByKey(thread, 3, wire.KeyOrder{Descending: true})
	b.listsByKey(path[:strings.LastIndexByte(path, '/')], 1, wire.KeyOrder{Descending: true})
}

func (b *bench) twinsAgree() {
	b.Helper()
	deadlines := map[bool]map[string]memory.Time{false: {}, true: {}}
	for _, r := range records(b.ok("ana", list("", wire.MaxLimit))) {
		key, twin := strings.CutSuffix(r.Key, "'")
		deadlines[twin][fmt.Sprint(r.Namespace.Labels(), key)] = r.ExpiresAt
	}
	if !reflect.DeepEqual(deadlines[false], deadlines[true]) {
		b.Fatalf("the threads have %v, and their twins %v", deadlines[false], deadlines[true])
	}
}
