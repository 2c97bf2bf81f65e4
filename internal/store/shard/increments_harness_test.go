package shard_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// From store floor 7, every test of a restore also has increments. They lie apart from its target, so that the test's own restore
// lacks them. Each such restore is then made again with them, and must equal a later backup, or the shard itself.

// sending is a replica's share of that.
type sending struct {
	unsent    []unsentIncrement
	parcels   membucket.Bucket
	snapshots map[memory.Time]snapshotTaken // by backup
}

type unsentIncrement struct {
	backup.Increment
	backup memory.Time
}

func (s *sending) keepRecorded(before, next *shard.State) {
	if changes, after := next.Recorded(); len(changes) > 0 && next != before {
		span := backup.Span{Range: next.Range(), From: after, To: next.LastChange()}
		s.unsent = append(s.unsent, unsentIncrement{backup.Increment{Span: span, Changes: changes}, next.Recording().Backup})
	}
}

// withIncrements returns a copy of the target that has them.
func (k *kept) withIncrements() membucket.Bucket {
	whole := maps.Clone(k.target)
	maps.Copy(whole, k.parcels)
	return whole
}

// atIncrements keeps what some work has made of them.
func (k *kept) atIncrements(work func(backup.Bucket) error) error {
	whole := k.withIncrements()
	err := work(whole)
	maps.DeleteFunc(whole, func(name string, _ []byte) bool { return k.target[name] != nil })
	k.parcels = whole
	return err
}

func (k *kept) tray(of memory.Time) backup.Tray {
	return backup.Tray{Stream: k.state.Journal().Stream.ID, Backup: of, Node: 1}
}

// sendIncrements fails, like a node, once the target is another cluster's.
func (k *kept) sendIncrements() {
	if len(k.unsent) == 0 {
		return
	}
	_ = k.atIncrements(func(b backup.Bucket) (err error) {
		for err == nil && len(k.unsent) > 0 {
			if err = k.tray(k.unsent[0].backup).Send(b, []backup.Increment{k.unsent[0].Increment}, k.now, rand.Uint64()); err == nil {
				k.unsent = k.unsent[1:]
			}
		}
		return err
	})
}

// restoreUntil leaves the shard and its clock as they are.
func (k *kept) restoreUntil(base, until memory.Time, places wire.Range, steps int) (*kept, *wire.RestorePlan, error) {
	twin := &kept{new(*k.bench), k.withIncrements()}
	plan, _, err := backup.NewPlanUntil(twin.target, base, until)
	if err != nil {
		return nil, nil, err
	}
	restored, err := twin.loadAlone(1, plan, places, steps)
	return restored, plan, err
}

// checkIncrements is given a backup that a test restores.
func (k *kept) checkIncrements(of memory.Time) {
	if len(k.parcels) == 0 || len(k.unsent) > 0 || k.snapshots[of].stream == 0 {
		return
	}
	plain, _, err := k.restoreUntil(of, 0, k.state.Range(), math.MaxInt)
	if err != nil {
		return
	}
	if j := k.state.Journal(); j.Shipped == j.Last.Note && k.tookBackup(of) && k.ownsTarget() {
		whole, _, err := k.restoreUntil(of, backup.Latest, k.state.Range(), math.MaxInt)
		if err != nil {
			k.Fatalf("with its increments: %v", err)
		}
		k.wantSame("the shard", k, whole, whole.now)
	}
	if first := k.firstOfItsStream(of); first != of {
		forward, _, err := k.restoreUntil(first, k.snapshots[of].time, k.state.Range(), math.MaxInt)
		if err == nil { // the test may have damaged that one
			k.wantSame(fmt.Sprint("backup ", of), plain, forward, plain.now)
		}
	}
}

func (k *kept) ownsTarget() bool {
	_, err := k.tryTask(maps.Clone(k.target), wire.Task{Kind: wire.PulseTask, Stream: k.state.Journal().Stream.ID})
	return err == nil
}

// A snapshotTaken is a backup that has increments.
type snapshotTaken struct {
	stream uint64
	time   memory.Time
}

func (k *kept) tookBackup(of memory.Time) bool {
	return k.snapshots[of].stream == k.state.Journal().Stream.ID
}

func (k *kept) firstOfItsStream(of memory.Time) (first memory.Time) {
	first = of
	for other, taken := range k.snapshots {
		if taken.stream == k.snapshots[of].stream {
			first = min(first, other)
		}
	}
	return first
}

// contents describes all that a restore must bring back, as of a time. It leaves out the names and values of an open re-key.
func (k *kept) contents(at memory.Time) (lines []string) {
	rules := k.state.Rules().Barrier()
	k.view(func(r packed.Reader) {
		for o := range barrier.Read(r, rules, at, at).Owners(memory.Hash{}) {
			if o.Epoch() > 0 {
				lines = append(lines, fmt.Sprint(o.Place(), " epoch ", o.Epoch(), " closed ", o.Closed()))
			}
			for row := range o.All(barrier.Newest) {
				if live, fate := o.Judge(row); fate == barrier.Alive {
					lines = append(lines, fmt.Sprint(o.Place(), " ", describeCarried(live, rules.Names.Open() == nil)))
				}
			}
		}
	})
	return lines
}

func describeCarried(live barrier.Live, named bool) string {
	c := live.Carry()
	text := fmt.Sprintf("revision %d of epoch %d, created %d, updated %d, until %d of %d, ttl %v, renewed %d, %v, %+v, thread %v, %x, unindexed %v",
		c.Revision, c.Epoch, c.CreatedAt, c.UpdatedAt, live.ExpiresAt(), c.ExpiresAt, live.TTL(), max(c.UpdatedAt, live.RenewedAt()),
		c.Lineage, c.Pedigree, c.ExpiresWith, c.Embedding, c.Unindexed)
	if named {
		text += fmt.Sprintf(": %s = %s", c.Name, c.Value)
	}
	return text
}

// evidenceOfImports is by place and scope.
func (k *kept) evidenceOfImports() map[[2]memory.Hash]erase.Imported {
	all := map[[2]memory.Hash]erase.Imported{}
	k.view(func(r packed.Reader) {
		for o := range barrier.Read(r, k.state.Rules().Barrier(), k.now, k.now).Owners(memory.Hash{}) {
			for scope, imported := range erase.AllImported(r, o.Place(), memory.Hash{}) {
				all[[2]memory.Hash{o.Place(), scope}] = imported
			}
		}
	})
	return all
}

// wantSame allows a restore only more evidence against older lines: of other scopes, a later time for a copy whose name went on, or a later end of a thread.
func (k *kept) wantSame(as string, original, restored *kept, at memory.Time) {
	k.Helper()
	k.wantSameLines(as, original.contents(at), restored.contents(at))
	evidence := restored.evidenceOfImports()
	for key, wanted := range original.evidenceOfImports() {
		found, has := evidence[key]
		isOfACopy := wanted.Record != memory.Hash{}
		switch {
		case wanted == erase.Imported{UpdatedAt: wanted.UpdatedAt}: // an earlier restore's, of a name that may have been shortened again
			found.UpdatedAt = min(found.UpdatedAt, wanted.UpdatedAt)
		case !isOfACopy && original != k && isFromMoreNotes(found.Words(), wanted.Words()):
			found = wanted
		case !isOfACopy:
			found.Dated = min(found.Dated, wanted.Dated)
		case found.WrittenAt == 0 && found.UpdatedAt >= max(wanted.UpdatedAt, wanted.WrittenAt):
			found.UpdatedAt, found.WrittenAt = wanted.UpdatedAt, wanted.WrittenAt
		}
		if !has || found != wanted {
			k.Fatalf("a restore with increments differs from %s. Its evidence of %s is %+v, want %+v", as, key, found, wanted)
		}
	}
}

// isFromMoreNotes compares the words that two restores have made of notes. The older backup's has read more of them.
func isFromMoreNotes(found, wanted erase.Words) bool {
	endsItsName := found.Last.At > wanted.Last.At && found.Last.Deadline <= min(found.Last.At, wanted.Last.Deadline)
	hasLast := found.Last == wanted.Last && found.Here == wanted.Here || endsItsName
	return wanted.Since == 1 && found.Since == 1 && hasLast && found.Ended >= wanted.Ended && found.Lapsed >= wanted.Lapsed
}

func (k *kept) wantSameLines(as string, want, got []string) {
	k.Helper()
	only := func(these, others []string) string {
		return strings.Join(slices.DeleteFunc(slices.Clone(these), func(line string) bool { return slices.Contains(others, line) }), "\n")
	}
	if !slices.Equal(want, got) {
		k.Fatalf("a restore with increments differs from %s. It lacks\n%s\nand has\n%s", as, only(want, got), only(got, want))
	}
}

// restoredThroughout has a story that knows nothing of backups take one. A restore with increments must then equal
// its shard whenever time is about to pass, and at its end.
func (b *bench) restoredThroughout() {
	k := b.withTarget()
	base, stream := k.backUpAs(b.state.Rules().Hasher), k.state.Journal().Stream
	b.beforeWaiting = func() {
		if b.state.Journal().Stream != stream || b.Failed() {
			return
		}
		for b.state.Journal().Shipped < b.state.Journal().Last.Note || len(b.unsent) > 0 {
			k.ship()
		}
		whole, _, err := k.restoreUntil(base, backup.Latest, k.state.Range(), math.MaxInt)
		if err != nil {
			b.Fatalf("a restore with increments: %v", err)
		}
		k.wantSame("the shard", k, whole, whole.now)
	}
	b.Cleanup(b.beforeWaiting)
}
