package apply_test

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/apply"
	"github.com/lanternway/lethe/internal/node/sched/schedtest"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/store/shard/shardtest"
	"github.com/lanternway/lethe/internal/wire"
)

const longRun = 4

// A loop keeps work off the loop until the test runs it.
type loop struct {
	*schedtest.Loop
	tasks  []func()
	mu     sync.Mutex
	slow   time.Duration // passes between two looks at the clock
	onLook func()
}

func (l *loop) Now() time.Duration {
	if l.onLook != nil {
		l.onLook()
	}
	if l.slow > 0 {
		l.Pass(l.slow)
	}
	return l.Loop.Now()
}

func (l *loop) Post(f func(time.Duration)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Loop.Post(f)
}

func (l *loop) Go(f func()) { l.tasks = append(l.tasks, f) }

func (l *loop) work() {
	for ; len(l.tasks) > 0; l.tasks = l.tasks[1:] {
		l.tasks[0]()
	}
}

// A follower is an apply.Machine, and drives its Shard as a replica does.
type follower struct {
	*apply.Shard
	t     *testing.T
	loop  *loop
	pool  *apply.Pool
	store *shardtest.Replica

	state, shown  *shard.State
	committed     []*raftpb.Entry
	last, watched uint64
	revisions     []uint64 // of the puts that it has heard of
	commits       int
	crowded       bool
	expiresWith   *memory.Namespace // of its puts
}

func newFollower(t *testing.T) *follower {
	f := &follower{t: t, loop: &loop{Loop: schedtest.NewLoop()}, store: shardtest.New(t), last: 1}
	f.pool = &apply.Pool{Loop: f.loop, Store: f.store.Store, LongRun: longRun, Jobs: 1}
	f.state, f.Shard = f.store.State(), f.pool.NewShard(1, f)
	return f
}

// neighbour is another shard on the node. It needs owners of its own.
func (f *follower) neighbour() *follower {
	other := &follower{t: f.t, loop: f.loop, pool: f.pool, store: f.store, state: f.state, last: 1}
	other.Shard = f.pool.NewShard(2, other)
	return other
}

func (f *follower) State() *shard.State             { return f.state }
func (*follower) Leads() bool                       { return false }
func (f *follower) Watched(_, proposal uint64) bool { return proposal == f.watched }
func (f *follower) Crowded() bool                   { return f.crowded }
func (f *follower) Wake()                           { f.loop.Post(func(time.Duration) { f.advance() }) }

func (f *follower) Stop(err error) {
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *follower) Show(next *shard.State, commit func() error) error {
	f.shown, f.commits = next, f.commits+1
	return commit()
}

func (f *follower) Applied(next *shard.State, results []apply.Result) {
	for i, result := range results {
		if result.Proposal != f.committed[i].GetIndex() || result.Response.Err != nil {
			f.t.Fatalf("entry %d has the result of %d, %v", f.committed[i].GetIndex(), result.Proposal, result.Response.Err)
		}
		f.revisions = append(f.revisions, result.Response.Results[0].Revision)
	}
	f.state, f.committed = next, slices.Delete(f.committed, 0, len(results))
}

func (f *follower) advance() {
	for left := 0; len(f.committed) > 0 && len(f.committed) != left; {
		if left = len(f.committed); f.Prepare(f.committed) {
			b, next, result, err := f.Evaluate(f.committed[0])
			f.Stop(cmp.Or(err, f.Show(next, b.Commit)))
			f.Applied(next, []apply.Result{result})
		}
	}
}

// commit hands over so many puts of an owner.
func (f *follower) commit(owner string, puts int) {
	for range puts {
		f.last++
		req := shardtest.Request(0, owner, wire.Op{Kind: wire.Put, Key: fmt.Sprint(f.last), Value: []byte("1"), Lifetime: memory.Lifetime{TTL: time.Hour}, ExpiresWith: f.expiresWith})
		binary.BigEndian.PutUint64(req.ID[:], f.last)
		e := &wire.Entry{Kind: wire.WriteEntry, Time: shardtest.Dawn, Proposal: f.last, Body: codec.Append(nil, req)}
		f.committed = append(f.committed, &raftpb.Entry{Index: new(f.last), Data: codec.Append(nil, e)})
	}
	f.advance()
}

func (f *follower) finish() {
	for f.loop.Pass(0); len(f.loop.tasks) > 0; f.loop.Pass(0) {
		f.loop.work()
	}
	f.pool.BeginTurn()
}

// warm brings an owner into the caches.
func (f *follower) warm(owner string) {
	for range 2 {
		f.commit(owner, 1)
		f.finish()
	}
	f.revisions, f.commits = nil, 0
}

// expect also holds each put to having applied once, in order.
func (f *follower) expect(when string, puts, commits int) {
	f.t.Helper()
	if len(f.revisions) != puts || f.commits != commits {
		f.t.Fatalf("%s it has heard of %d puts in %d commits, want %d in %d", when, len(f.revisions), f.commits, puts, commits)
	}
	for i, revision := range f.revisions {
		if revision != f.revisions[0]+uint64(i) {
			f.t.Fatalf("%s the revisions are %v", when, f.revisions)
		}
	}
}

func TestOnlyLongRunsLeaveTheLoop(t *testing.T) {
	f := newFollower(t)
	f.warm("ada")
	f.commit("ada", longRun-1)
	f.expect("after a short run", longRun-1, 1)
	f.finish()
	f.commit("ada", longRun)
	f.commit("ada", longRun)
	if f.expect("before the job", longRun-1, 1); len(f.loop.tasks) != 1 {
		t.Fatalf("one shard has %d jobs", len(f.loop.tasks))
	}
	f.finish()
	f.expect("after two jobs", 3*longRun-1, 3)
}

func TestTheShortRunsOfOneTurnAddUp(t *testing.T) {
	f := newFollower(t)
	other := f.neighbour()
	f.warm("ada")
	other.warm("bob")
	f.commit("ada", longRun-1)
	other.commit("bob", longRun-1)
	other.expect("in the same turn", 0, 0)
	f.finish()
	other.expect("after its job", longRun-1, 1)
}

func TestFollowersTakeTurnsWithBoundedJobs(t *testing.T) {
	const backlog = 1000
	f := newFollower(t)
	other := f.neighbour()
	f.commit("ada", backlog)
	other.commit("bob", backlog)
	for len(f.loop.tasks) > 0 {
		if ahead := len(f.revisions) - len(other.revisions); len(f.loop.tasks) > 1 || ahead < 0 || ahead > backlog/4 {
			t.Fatalf("%d jobs run, and one shard is %d entries ahead", len(f.loop.tasks), ahead)
		}
		f.loop.work()
		f.loop.Pass(0)
	}
	if len(f.revisions) != backlog || len(other.revisions) != backlog {
		t.Errorf("they have applied %d and %d entries", len(f.revisions), len(other.revisions))
	}
}

func TestAWatchedEntryHasACommitOfItsOwn(t *testing.T) {
	f := newFollower(t)
	f.watched = f.last + longRun + 1
	f.commit("ada", 2*longRun+1)
	f.loop.work()
	f.loop.Pass(0)
	f.expect("after the first job", longRun+1, 2)
	f.finish()
	f.expect("at the end", 2*longRun+1, 3)
}

func TestSettleLeavesNothingUnheardOfInTheStore(t *testing.T) {
	f := newFollower(t)
	f.commit("ada", longRun)
	f.Settle()
	f.loop.work()
	f.expect("with the job called off", 0, 0)

	f.loop.Pass(0)
	f.loop.work()
	if f.Settle(); f.state != f.shown {
		t.Error("reads see another state than the loop")
	}
	f.expect("with the job's end still in the post", longRun, 1)
	f.finish()
	f.expect("at the end", longRun, 1)
}

func TestSettleRacesAJob(t *testing.T) {
	const rounds = 200
	f := newFollower(t)
	for round := range rounds {
		f.commit("ada", longRun)
		job := f.loop.tasks[0]
		f.loop.tasks = nil
		var running sync.WaitGroup
		running.Go(job)
		for range round * 20 {
			runtime.Gosched()
		}
		f.Settle()
		if running.Wait(); f.commits*longRun != len(f.revisions) {
			t.Fatalf("there are %d commits, and the loop has heard of %d puts", f.commits, len(f.revisions))
		}
		f.finish()
	}
	f.expect("at the end", rounds*longRun, rounds)
}

func TestTheLoopOvertakesAJobThatHangs(t *testing.T) {
	f := newFollower(t)
	f.warm("ada")
	f.commit("ada", longRun)
	f.loop.Pass(2 * time.Second)
	f.advance()
	f.expect("without the job", longRun, 2)
	f.finish()
	f.expect("once that has run after all", longRun, 2)
}

func TestTheLoopLeavesASlowEntryToItsJob(t *testing.T) {
	f, looks := newFollower(t), 0
	f.warm("ada")
	f.commit("ada", longRun)
	f.loop.onLook = func() {
		if looks++; looks == 2 { // the job's, after its first entry
			for range 5 {
				f.loop.Pass(time.Second)
				f.advance()
			}
			f.expect("while the job computes", 0, 0)
		}
	}
	f.finish()
	f.expect("at the end", longRun, 2)
}

func TestAnEntryWhoseJobWasCalledOffGetsAnother(t *testing.T) {
	f := newFollower(t)
	f.warm("ada")
	f.commit("ada", longRun)
	f.loop.Pass(2 * time.Second)
	f.Settle()
	f.advance()
	f.expect("on the loop", 0, 0)
	f.finish()
	f.expect("at the end", longRun, 1)
}

func TestAnEntryThatHasWaitedForWriteBackGetsAJob(t *testing.T) {
	f := newFollower(t)
	f.crowded = true
	f.commit("ada", 2)
	f.finish()
	f.loop.Pass(2 * time.Second)
	f.advance()
	f.expect("on the loop", 0, 0)
	f.finish()
	f.expect("at the end", 1, 1)
}

func TestAShardThatHoldsStillKeepsItsJob(t *testing.T) {
	f := newFollower(t)
	f.commit("ada", longRun)
	f.HoldStill(func() { f.expect("before the job", 0, 0) })
	f.loop.work()
	f.HoldStill(func() { f.expect("with the job's end still in the post", longRun, 1) })
}

func TestNoJobCommitsWhileItsShardHoldsStill(t *testing.T) {
	f := newFollower(t)
	f.commit("ada", longRun)
	var running sync.WaitGroup
	f.HoldStill(func() {
		running.Go(f.loop.work)
		time.Sleep(20 * time.Millisecond)
		f.expect("meanwhile", 0, 0)
	})
	running.Wait()
	f.finish()
	f.expect("at the end", longRun, 1)
}

func TestAnEntryAppliesThoughItsShardHoldsStillAgainAndAgain(t *testing.T) {
	f := newFollower(t)
	f.warm("ada")
	f.commit("ada", longRun)
	for range 5 {
		f.HoldStill(func() {})
		f.loop.Pass(250 * time.Millisecond)
	}
	f.advance()
	f.expect("without any job", longRun, 2)
}

func TestASlowJobCommitsBeforeItIsOvertaken(t *testing.T) {
	const backlog, eachEntry = 100, 50 * time.Millisecond
	f := newFollower(t)
	f.commit("ada", backlog)
	f.loop.slow = eachEntry
	f.loop.work()
	f.loop.slow = 0
	f.loop.Pass(0)
	if len(f.revisions) < 2 || time.Duration(len(f.revisions))*eachEntry > time.Second/2 {
		t.Fatalf("the first job has applied %d entries of %s each", len(f.revisions), eachEntry)
	}
	f.finish()
	f.expect("at the end", backlog, 2)
}

func TestAShardThatHasAppliedOnTheLoopGetsNoPlace(t *testing.T) {
	f := newFollower(t)
	other := f.neighbour()
	other.warm("bob")
	f.warm("ada")
	third := f.neighbour()
	third.warm("cy")
	third.commit("cy", longRun-1)
	f.commit("ada", 1)     // a short run takes the only place,
	other.commit("bob", 1) // and another waits for it,
	f.pool.BeginTurn()
	other.advance() // until a calmer turn
	other.expect("in a calm turn", 1, 1)
	if f.finish(); other.Idles() {
		t.Error("a shard without entries holds a place")
	}
	f.commit("ada", longRun)
	f.finish()
	f.expect("at the end", 1+longRun, 2)
}

// A stalledDisk lets something happen during one read of a batch, and counts the reads that follow.
type stalledDisk struct {
	kv.Store
	meanwhile func()
	after     int
}

type stalledBatch struct {
	kv.Batch
	disk *stalledDisk
}

func (d *stalledDisk) Batch() kv.Batch { return stalledBatch{d.Store.Batch(), d} }

func (b stalledBatch) Get(key []byte) []byte {
	if meanwhile := b.disk.meanwhile; meanwhile != nil {
		b.disk.meanwhile, b.disk.after = nil, -1
		meanwhile()
	}
	b.disk.after++
	return b.Batch.Get(key)
}

func TestNeitherAJobNorItsScoutsReadOnceTheShardHasSettled(t *testing.T) {
	f, disk := newFollower(t), &stalledDisk{Store: memkv.New()}
	store, err := packed.Open(disk, packed.Options{})
	f.Stop(err)
	f.pool.Store = store
	f.expiresWith = new(memory.Namespace) // so that a put reads more than its owner
	f.commit("ada", 1)
	f.commit("bob", 2)
	if len(f.loop.tasks) < 2 {
		t.Fatal("a cold job has no scouts")
	}
	disk.meanwhile = func() { f.Settle() }
	// The state's read is under way, and takes the root's along.
	if f.loop.work(); disk.after > 1 {
		t.Errorf("%d reads have followed", disk.after)
	}
	f.expect("with the job called off", 0, 0)
}
