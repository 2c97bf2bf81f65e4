package shard_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/disk"
	"github.com/lanternway/lethe/internal/io/disk/rawfiles"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// All replicas run the same code, so a wrong extent would destroy a live row on each. This test has
// shards on the real store and its files. The power fails before changes to those that are drawn at
// random. What is left must be the state after some entry, and a purge of it must leave no dead byte.
func TestTheRealStoreKeepsWhatLivesAndPurgesTheRest(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	met, ran := map[string]int{}, 0
	for seed := range uint64(*seeds / 3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			ran++
			newDepot(t, seed, met).play()
		})
	}
	t.Log(met)
	for _, c := range []string{"a touch of a large value", "a re-key", "a split", "a copy", "an old view", "a purge", "a wipe", "a kill in a purge", "a kill at a segment"} {
		if ran >= 6 && met[c] == 0 && !t.Failed() {
			t.Errorf("no run met %s", c)
		}
	}
}

// A depot is one node's shards, and what they must hold.
type depot struct {
	*bench
	random *rand.Rand
	met    map[string]int
	shards []*replica
	fs     *vfs.MemFS
	keys   *disk.Store

	live     map[slotName]cargo
	texts    []string // of all that was ever put
	era      int      // re-keys so far
	states   map[memory.Time][sha256.Size]byte
	views    []oldView
	syncedAt memory.Time

	mu        sync.Mutex // the store's own goroutines write too
	killing   *rand.Rand
	killOneIn int // of the changes to segments, and ten times as many of the others; or zero
	remains   []*vfs.MemFS
}

type slotName struct {
	owner string
	key   int
}

// A cargo is one text over and over, so that any part of it can be found.
type cargo struct {
	text              string
	bytes, dimensions int
	deadline          memory.Time
}

type oldView struct {
	packed.Snapshot
	at memory.Time
}

var depotOwners = []string{"ana", "bo", "cy", "di", "ed"}

func newDepot(t *testing.T, seed uint64, met map[string]int) *depot {
	s := &depot{
		random: rand.New(rand.NewPCG(seed, 7)), killing: rand.New(rand.NewPCG(seed, 8)), met: met,
		live: map[slotName]cargo{}, states: map[memory.Time][sha256.Size]byte{},
	}
	floor := []memory.Version{memory.StoreVersion, memory.StoreVersion.OldestFloor()}[seed%2]
	s.bench = foundBench(t, s.open(vfs.NewCrashableMem()), floor)
	s.shards, s.syncedAt = []*replica{s.replica}, s.state.Time()
	must(0, s.keys.Sync())
	s.noteState(s.replica)
	s.store.applied, s.killOneIn = s.noteState, 60
	return s
}

// A wipeCounter tells a depot of each wipe.
type wipeCounter struct {
	*disk.Store
	depot *depot
}

func (w wipeCounter) WipeSegment(id uint32, stretches []kv.Stretch) error {
	w.depot.meet("a wipe")
	return w.Store.WipeSegment(id, stretches)
}

func (s *depot) openOn(fs vfs.FS) (*disk.Store, *store) {
	keys := must(disk.Open("store", disk.Options{FS: fs, CacheBytes: 4 << 20, Logger: slog.New(slog.DiscardHandler)}))
	opened := storeOn(wipeCounter{keys, s}, packed.Options{MemoryBytes: 128 << 10, PageBytes: 512})
	opened.random = nil
	return keys, opened
}

// open goes on with other files.
func (s *depot) open(fs *vfs.MemFS) (opened *store) {
	s.fs = fs
	s.keys, opened = s.openOn(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		s.mayKill(fs, op)
		return nil
	})))
	return opened
}

func (s *depot) mayKill(fs *vfs.MemFS, op errorfs.Op) {
	s.mu.Lock()
	defer s.mu.Unlock()
	odds, ofSegment := s.killOneIn, strings.HasSuffix(op.Path, ".seg")
	if !ofSegment {
		odds *= 10
	}
	if odds > 0 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && s.killing.IntN(odds) == 0 {
		s.remains = append(s.remains, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * s.killing.IntN(3), RNG: s.killing}))
		if ofSegment {
			s.met["a kill at a segment"]++
		}
	}
}

// killEvery sets the odds, and returns what the power losses have left so far.
func (s *depot) killEvery(odds int) (remains []*vfs.MemFS) {
	s.mu.Lock()
	defer s.mu.Unlock()
	remains, s.remains, s.killOneIn = s.remains, nil, odds
	return remains
}

func (s *depot) meet(c string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.met[c]++
}

func (s *depot) play() {
	steps := []struct {
		weight int
		do     func()
	}{
		{60, s.putOne}, {6, s.putMany}, {8, s.putInTurns}, {14, s.touch}, {14, s.eraseKey}, {1, s.clearOwner}, {6, s.passTime}, {6, s.sweepOnce}, {8, s.readOwner},
		{2, s.rekey}, {1, s.splitShard}, {4, s.openView}, {3, s.closeView}, {3, s.beginScrub}, {3, s.tidy}, {3, s.purge}, {1, s.copyAll}, {1, s.raiseFloor},
	}
	var drawn []func()
	for _, step := range steps {
		drawn = append(drawn, slices.Repeat([]func(){step.do}, step.weight)...)
	}
	for range 250 {
		drawn[s.random.IntN(len(drawn))]()
		s.checkRemains(s.killEvery(60))
	}
	s.raiseFloor()
	s.purge()
	must(0, s.keys.Close())
}

// hashOf reads every row, value and embedding. It also returns the time of the last entry.
func hashOf(snapshot packed.Snapshot) (sum [sha256.Size]byte, at memory.Time) {
	hash := sha256.New()
	for _, state := range statesIn(snapshot) {
		at = max(at, state.Time())
		logical := packed.Logical(snapshot, state.Time())
		for _, span := range state.Spans(logical) {
			for key, value := range logical.Scan(span) {
				hash.Write(key)
				hash.Write(value)
			}
		}
	}
	must(0, snapshot.Close())
	return [sha256.Size]byte(hash.Sum(nil)), at
}

func statesIn(r kv.Reader) (states []*shard.State) {
	for id := wire.GroupID(1); ; id++ {
		state := must(shard.Load(r, id, memory.StoreVersion))
		if !state.Founded() {
			return states
		}
		states = append(states, state)
	}
}

// noteState follows each entry.
func (s *depot) noteState(*replica) {
	sum, at := hashOf(s.store.Snapshot())
	s.states[at] = sum
}

func (s *depot) checkState(what string, snapshot packed.Snapshot, atLeast memory.Time) {
	s.Helper()
	if sum, at := hashOf(snapshot); sum != s.states[at] || at < atLeast {
		s.Fatalf("%s is not the state at %d, or that is before %d", what, at, atLeast)
	}
}

func (s *depot) checkRemains(remains []*vfs.MemFS) {
	for _, fs := range remains {
		keys, left := s.openOn(fs)
		s.checkState("what a power loss has left", left.Snapshot(), s.syncedAt)
		must(0, keys.Close())
	}
}

// moveTo goes on with a store that has the same state.
func (s *depot) moveTo(next *store) {
	next.applied = s.noteState
	s.checkState("the next store", next.Snapshot(), s.syncedAt)
	for _, r := range s.shards {
		r.store = next
		r.reload()
	}
}

func (s *depot) draw() slotName {
	name := slotName{depotOwners[min(s.random.IntN(len(depotOwners)), s.random.IntN(len(depotOwners)))], s.random.IntN(60)}
	s.turnTo(name.owner)
	return name
}

// drawLive mostly finds one.
func (s *depot) drawLive() (name slotName) {
	for range 20 {
		if name = s.draw(); s.live[name].deadline > s.now.Add(time.Second) {
			break
		}
	}
	return name
}

func (s *depot) turnTo(owner string) {
	s.replica = s.shards[slices.IndexFunc(s.shards, func(r *replica) bool { return r.state.Range().Contains(hasher.Owner(owner)) })]
}

func (s *depot) path(name slotName) string { return fmt.Sprintf("era%d/%d", s.era, name.key) }

func (s *depot) valueOf(c cargo) []byte {
	return fmt.Appendf(nil, `{"field%d":"%s"}`, s.era, strings.Repeat(c.text, 1+c.bytes/len(c.text)))
}

// Any four letters are a finite float.
func (c cargo) embedding() memory.Vector {
	return bytes.Repeat([]byte(c.embedded()), c.dimensions*4/len(c.text))
}

func (c cargo) embedded() string { return strings.ToUpper(c.text) }

func (s *depot) drawDeadline() memory.Time {
	return []memory.Time{memory.UntilErased, s.now.Add(time.Hour), s.now.Add(time.Duration(5+s.random.IntN(60)) * time.Second)}[s.random.IntN(3)]
}

func (s *depot) putOp(name slotName, c cargo) wire.Op {
	c.text = fmt.Sprintf("(text %05d)", len(s.texts)/2)
	s.live[name], s.texts = c, append(s.texts, c.text, c.embedded())
	op := put(s.path(name), string(s.valueOf(c)), memory.Lifetime{Deadline: c.deadline})
	op.Embedding = c.embedding()
	return op
}

func (s *depot) putOne() {
	name := s.draw()
	s.ok(name.owner, s.putOp(name, cargo{
		bytes:      []int{20, 20, 200, barrier.MaxInlineBytes - 40 + s.random.IntN(60), 20_000}[s.random.IntN(5)],
		dimensions: []int{0, 0, 6, 96}[s.random.IntN(4)], deadline: s.drawDeadline(),
	}))
}

// putInTurns makes links.
func (s *depot) putInTurns() {
	owner := s.draw().owner
	for range 4 {
		s.store.Tidy()
		s.ok(owner, s.putOp(slotName{owner, 100 + len(s.texts)}, cargo{deadline: s.now.Add(time.Duration(5+s.random.IntN(30)) * time.Second)}))
		s.store.Tidy()
		s.sweepOnce()
		s.turnTo(owner)
	}
}

// putMany fills pages.
func (s *depot) putMany() {
	name, c := s.draw(), cargo{bytes: 100, dimensions: 12 * s.random.IntN(2), deadline: s.drawDeadline()}
	var ops []wire.Op
	for i := range 30 {
		ops = append(ops, s.putOp(slotName{name.owner, name.key + i}, c))
	}
	s.ok(name.owner, ops...)
}

func (s *depot) touch() {
	name := s.drawLive()
	c := s.live[name]
	if c.deadline <= s.now.Add(time.Second) {
		return
	}
	c.deadline = s.drawDeadline()
	op := on(wire.Touch, s.path(name))
	op.Lifetime, s.live[name] = memory.Lifetime{Deadline: c.deadline}, c
	if s.ok(name.owner, op); c.bytes > barrier.MaxInlineBytes {
		s.meet("a touch of a large value")
	}
}

func (s *depot) eraseKey() {
	name := s.drawLive()
	s.ok(name.owner, on(wire.EraseKey, s.path(name)))
	delete(s.live, name)
}

func (s *depot) clearOwner() {
	owner := s.draw().owner
	s.ok(owner, eraseNamespace(fmt.Sprint("era", s.era)))
	maps.DeleteFunc(s.live, func(name slotName, _ cargo) bool { return name.owner == owner })
}

func (s *depot) passTime() { s.wait(time.Duration(s.random.IntN(15)) * time.Second) }

func (s *depot) sweepOnce() {
	s.draw()
	s.apply(s.tick(), shard.Convert(1+s.random.IntN(20)))
}

func (s *depot) readOwner() { s.checkOwner(s.draw().owner) }

func (s *depot) checkOwner(owner string) {
	s.turnTo(owner)
	op := list("", wire.MaxLimit)
	op.WithEmbeddings = true
	got := map[string]memory.Record{}
	for _, r := range records(s.ok(owner, op)) {
		got[strings.Join(append(r.Namespace.Labels(), r.Key), "/")] = r
	}
	for name, c := range s.live {
		if name.owner != owner || c.deadline <= s.now {
			continue
		}
		if r := got[s.path(name)]; !bytes.Equal(r.Value, s.valueOf(c)) || !bytes.Equal(r.Embedding, c.embedding()) {
			s.Fatalf("%v has %.40q and %.40q, and not %+v", name, r.Value, r.Embedding, c)
		}
		delete(got, s.path(name))
	}
	if len(got) > 0 {
		s.Fatalf("%s also has %v", owner, slices.Sorted(maps.Keys(got)))
	}
}

// rekey renames a field too, so each large value is stored anew under its revision.
func (s *depot) rekey() {
	m := renaming(fmt.Sprint("era", s.era), fmt.Sprint("era", s.era+1))
	m.Fields = map[string]string{fmt.Sprint("field", s.era): fmt.Sprint("field", s.era+1)}
	for _, phase := range []wire.Phase{wire.Check, wire.Move, wire.Commit} {
		s.replica = s.shards[0]
		s.run(m, phase)
		for _, s.replica = range s.shards[1:] {
			s.obey()
			s.finish()
		}
	}
	s.era++
	s.meet("a re-key")
}

func (s *depot) splitShard() {
	at := hasher.Owner(s.draw().owner).Point()
	if child := s.split(s.tick(), wire.GroupID(len(s.shards)+1), at); child != nil {
		s.shards = append(s.shards, child)
		s.meet("a split")
	}
}

func (s *depot) raiseFloor() {
	for _, s.replica = range s.shards {
		s.fenceStore(memory.StoreVersion)
	}
}

func (s *depot) openView() {
	_, at := hashOf(s.store.Snapshot())
	s.views = append(s.views, oldView{s.store.Snapshot(), at})
}

func (s *depot) closeView() {
	if len(s.views) > 0 {
		s.checkState("an old view", s.views[0], s.views[0].at)
		s.views = s.views[1:]
		s.meet("an old view")
	}
}

func (s *depot) closeViews() {
	for len(s.views) > 0 {
		s.closeView()
	}
}

// beginScrub has one go on beside views, writes and commits that are not synced.
func (s *depot) beginScrub() { s.store.Scrub() }

func (s *depot) tidy() { s.store.Tidy() }

func (s *depot) scrub() {
	for s.store.Scrub(); s.store.Passing(); {
		s.store.writeBack(s.id, s.state)
	}
	must(0, s.keys.Purge(nil))
}

// purge is often cut short, and then done again on what is left, as a node's is.
func (s *depot) purge() {
	s.closeViews()
	swept := s.now
	s.wait(5 * time.Second) // a bucket of the expiry index
	for _, s.replica = range s.shards {
		s.apply(s.tick(), &wire.Entry{Kind: wire.TimeEntry})
		s.sweep()
	}
	must(0, s.keys.Sync())
	s.checkRemains(s.killEvery(8))
	s.syncedAt = s.state.Time()
	s.scrub()
	remains := s.killEvery(0)
	if len(remains) > 0 && s.random.IntN(2) == 0 {
		chosen := s.random.IntN(len(remains))
		must(0, s.keys.Close())
		s.moveTo(s.open(remains[chosen]))
		remains = slices.Delete(remains, chosen, chosen+1)
		s.scrub()
		s.meet("a kill in a purge")
	}
	s.checkRemains(remains)
	s.checkFiles(swept)
	for _, owner := range depotOwners {
		s.checkOwner(owner)
	}
	s.meet("a purge")
}

// checkFiles searches what a power loss would leave now, and the files as they are.
func (s *depot) checkFiles(swept memory.Time) {
	live, mayLive := []string{`"swept"`}, map[string]bool{}
	for _, c := range s.live {
		if c.deadline > s.now {
			live = append(live, c.text)
		}
		if c.deadline > s.now && c.dimensions > 0 {
			live = append(live, c.embedded())
		}
		mayLive[c.text], mayLive[c.embedded()] = c.deadline > swept, c.deadline > swept
	}
	dead := slices.DeleteFunc(slices.Clone(s.texts), func(text string) bool { return mayLive[text] })
	for _, unsynced := range []int{0, 100} {
		files := must(rawfiles.ReadFrom(s.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsynced, RNG: s.random}), "store"))
		if err := files.HoldOnly(live, dead); err != nil {
			s.Fatalf("after a purge: %.1000v", err)
		}
	}
}

// copyAll goes on with a new node, which gets a snapshot of each shard.
func (s *depot) copyAll() {
	s.closeViews()
	s.checkRemains(s.killEvery(0))
	from, keys := s.store, s.keys
	to := s.open(vfs.NewCrashableMem())
	for _, r := range s.shards {
		departure, arrival := from.Depart(r.state.Range(), r.state.Time(), r.state.Spans), to.Arrive(r.id, 4<<10)
		for next, more := []byte(nil), true; more; more = next != nil {
			var block []byte
			block, next = departure.Read(nil, next, s.random.IntN(30_000))
			must(0, arrival.Write(block))
		}
		must(0, departure.Close())
		must(0, arrival.End())
		b := to.Batch()
		arrival.Accept(b)
		must(0, b.Commit())
		must(0, arrival.Load())
		must(0, arrival.Finish(r.state.Range()))
	}
	must(0, s.keys.Sync())
	must(0, keys.Close())
	s.moveTo(to)
	s.meet("a copy")
}
