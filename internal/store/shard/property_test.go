package shard_test

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

var seeds = flag.Int("seeds", 20, "how many random histories to hold against the model")

func TestShardMatchesModel(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	matchModel(t, *seeds, 1,
		"record", "repeat", "ranked", "erase by a retired name", "collision", "dry run", "commit", "rollback", "second move",
		"split", "split in a pass", "left out", "mapped back", "name_retired", "conflict", "stale_epoch", "revision_mismatch", "not_found", "unavailable")
}

// matchModel plays histories at a store version, and wants a full run of them to meet some cases.
func matchModel(t *testing.T, histories int, store memory.Version, cases ...string) {
	seen, ran := map[string]int{}, 0
	for seed := range uint64(histories) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			ran++
			w := newWorld(t, seed, store, seen)
			for range 8 {
				w.populate()
				w.fanOut()
				w.live(40)
				w.fanOut()
				w.release()
			}
			w.eraseEverything()
		})
	}
	for _, event := range cases {
		if ran == histories && *seeds >= 20 && seen[event] == 0 {
			t.Errorf("no history had the case %q", event)
		}
	}
	t.Log(seen)
}

// A world is two shards on one store, which split, and the model. Each shard has a
// second replica on another store, which restarts all the time.
type world struct {
	*testing.T
	dice
	model
	bench  bench          // only makes requests
	store  memory.Version // the shards' fence
	shards []*replica
	orders wire.Orders
	recent []sent
	walker *walker
	seen   map[string]int
}

type sent struct {
	req    *wire.Request
	at     memory.Time
	root   string
	answer answer
}

func newWorld(t *testing.T, seed uint64, store memory.Version, seen map[string]int) *world {
	w := &world{T: t, dice: dice{rand.New(rand.NewPCG(seed, 0))}, store: store, seen: seen}
	w.model = model{now: dawn, fence: store, records: map[memory.Name]memory.Record{}, counters: map[string]counters{}, derivedCounts: map[erasure]int{}, pasts: map[written]past{}}
	shared := newStore()
	for i, r := range []wire.Range{{First: 0, Last: math.MaxInt32}, {First: math.MaxInt32 + 1, Last: math.MaxUint32}} {
		s := newReplica(t, shared, wire.GroupID(i+1), r)
		s.echo = newReplica(t, newStore(), s.id, r)
		w.shards = append(w.shards, s)
	}
	if w.bench.storeVersion = store; store > 1 {
		w.orders.Fences.Store = store
		w.obey()
	}
	return w
}

func (w *world) wait(d time.Duration) memory.Time {
	w.now = w.now.Add(d)
	w.expire()
	return w.now
}

func (w *world) tick() memory.Time { return w.wait(time.Millisecond) }

func (w *world) shardOf(owner string) *replica {
	return w.shards[w.indexOf(hasher.Owner(w.history.Root(owner)))]
}

func (w *world) indexOf(place memory.Hash) int {
	return slices.IndexFunc(w.shards, func(s *replica) bool { return s.state.Range().Contains(place) })
}

// split cuts a shard just below or above an owner. The model is not told.
func (w *world) split() {
	place := hasher.Owner(w.history.Root(w.aim().Owner))
	i := w.indexOf(place)
	if child := w.shards[i].split(w.tick(), wire.GroupID(len(w.shards)+1), place.Point()+uint32(w.IntN(2))); child != nil {
		w.shards = slices.Insert(w.shards, i+1, child)
		if w.seen["split"]++; child.state.NextMigrate(1) != nil {
			w.seen["split in a pass"]++
		}
	}
}

// op has its long values just at the limit for a packed row, once moves leave such rows to lapse.
func (w *world) op(name memory.Name, now memory.Time) wire.Op {
	op := w.dice.op(name, now)
	if w.fence >= memory.PlainVersion && op.Value != nil {
		op.Value = bytes.Replace(op.Value, []byte("."), bytes.Repeat([]byte("."), 1+barrier.MaxInlineBytes-2<<10), 1)
	}
	return op
}

// populate makes up for the erases, which would otherwise leave little to migrate.
func (w *world) populate() {
	for range 80 {
		name, _ := w.history.Resolve(w.name())
		op := w.op(name, w.now)
		for op.Kind != wire.Put {
			op = w.op(name, w.now)
		}
		w.derive(name.Owner, &op)
		w.send(name.Owner, op)
	}
}

// live lets some random things happen.
func (w *world) live(events int) {
	for range events {
		switch name, n := w.aim(), w.IntN(200); {
		case n < 3:
			w.send(name.Owner, wire.Op{Kind: wire.EraseOwner})
		case n < 14:
			w.send(name.Owner, wire.Op{Kind: wire.EraseNamespace, Namespace: w.scope(name)})
		case n < 17:
			w.changePolicies(w.dice.policies())
		case n < 23:
			w.repeat()
		case n < 28:
			w.sweep(1 + w.IntN(6))
		case n < 40:
			w.wait(time.Duration(w.IntN(3000)) * time.Millisecond)
		case n < 41 && w.oneIn(4):
			w.wait(7 * time.Minute)
		case n < 48:
			echo := pick(w.dice, w.shards).echo
			echo.store.replay()
			echo.reload()
		case n < 50:
			w.compare()
		case n < 51 && len(w.shards) < 6 && w.oneIn(2):
			w.split()
		case n < 65 && w.store >= memory.StrictVersion:
			w.renew(name)
		case n < 95 && w.store >= memory.StrictVersion:
			w.turnPage()
		default:
			w.batch(name)
		}
	}
}

// aim draws a name: any at all, or one that a record has or has had.
func (w *world) aim() memory.Name {
	if len(w.records) > 0 && w.oneIn(2) {
		return pick(w.dice, w.history.Aliases(pick(w.dice, w.sorted()).Name))
	}
	name := w.name()
	if current, status := w.history.Resolve(name); status == rekey.Retired && !w.oneIn(5) {
		return current
	}
	return name
}

func (w *world) batch(name memory.Name) {
	var ops []wire.Op
	for range 1 + max(0, w.IntN(10)-6) {
		op := w.op(name, w.now)
		w.derive(name.Owner, &op)
		if op.Lifetime != (memory.Lifetime{}) && w.oneIn(5) {
			r, _ := w.get(name)
			op.IfRevision = new(r.Revision + uint64(w.IntN(5)/4))
		}
		if op.Lifetime != (memory.Lifetime{}) && w.oneIn(5) {
			op.IfEpoch = new(max(w.counters[w.history.Root(name.Owner)].epoch, 1) - uint64(w.IntN(2)))
		}
		if _, status := w.history.Resolve(name); status == rekey.Retired && op.Kind == wire.EraseKey {
			w.seen["erase by a retired name"]++
		}
		if ops = append(ops, op); w.oneIn(2) {
			other := w.aim()
			name.Namespace, name.Key = other.Namespace, other.Key
		}
	}
	w.send(name.Owner, ops...)
}

// send holds the shard's answer against the model's.
func (w *world) send(owner string, ops ...wire.Op) {
	w.Helper()
	w.bench.now, w.bench.version = w.tick(), memory.Version(1+w.IntN(2))
	req, s := w.bench.request(owner, ops...), w.shardOf(owner)
	if w.isRefused(req) { // the model is not told, so it must change nothing
		if resp, hid := s.do(w.now, req, nil); resp.Err == nil || hid || len(w.renames) == 0 {
			w.Fatalf("after %s, the doubtful erase %+v gets %v, and Hid is %v", wire.JSON(w.renames), req, resp.Err, hid)
		}
		w.seen["doubtful erase"]++
		return
	}
	slow := !req.Writes() && len(ops) == 1 && w.oneIn(4)
	resp, hid := s.do(w.now, req, func() bool { return slow })
	if resp.Err != nil && resp.Err.Code == wire.Misrouted && w.closed != nil && w.closed.OwnerSide(owner) == rekey.New {
		return
	}
	got, want := answerOf(resp), w.do(req)
	for i := range got.Results {
		if w.fence >= memory.PlainVersion && !ops[i].Kind.Writes() { // a read's names its layout
			got.Results[i].Revision = 0
		}
	}
	if resp.Err == nil && resp.Results[0].Ranked != nil {
		w.seen["ranked"]++
		req.Ops[0].Only, req.Ops[0].Offset = resp.Results[0].Ranked, 0
		scores := resp.Results[0].Scores
		resp, _ = s.do(w.now, req, func() bool { return true })
		got.Results[0].Records = inOrder(records(resp.Results[0]))
		for i, score := range scores {
			got.Results[0].Records[i].Score = score
		}
	}
	w.checkForExport(req, resp)
	if !reflect.DeepEqual(got, want) {
		w.Fatalf("%.3000s", fmt.Sprintf("after %s\nrequest %+v\n got %v\nwant %v", wire.JSON(w.renames), req, got, want))
	}
	if erased := (got.Code == "" || got.Code == memory.OutcomeUnknown) && slices.ContainsFunc(ops, func(op wire.Op) bool { return op.Kind.Erases() }); hid != erased {
		w.Fatalf("Hid is %v for %+v", hid, req)
	}
	if resp.Settled && !req.Reads() {
		w.recent = append(w.recent[max(0, len(w.recent)-50):], sent{req, w.now, w.history.Root(owner), got})
	}
	w.seen[string(got.Code)]++
	for _, r := range got.Results {
		w.seen["record"] += len(r.Records)
		for _, record := range r.Records {
			w.seen["ancestor"] += len(record.Ancestors)
		}
	}
}

// repeat sends an earlier write again. The model is not told.
func (w *world) repeat() {
	if len(w.recent) == 0 {
		return
	}
	first := pick(w.dice, w.recent)
	if w.history.Root(first.req.Owner) != first.root {
		return // a session does not repeat a write at another place
	}
	resp, _ := w.shardOf(first.req.Owner).do(w.tick(), first.req, nil)
	switch got := answerOf(resp); {
	case got.Code == wire.Misrouted && w.closed != nil:
	case got.Code == wire.TooLate && w.now.Sub(first.at) > wire.MaxNotAfter:
	case !reflect.DeepEqual(got, first.answer):
		w.Fatalf("a repeat of %+v got %v, but first %v", first.req, got, first.answer)
	default:
		w.seen["repeat"]++
	}
}

func (w *world) sweep(rows int) (busy bool) {
	for _, s := range w.shards {
		if s.nextSweep(w.tick()) != nil {
			s.apply(w.now, wire.JSONEntry(wire.SweepEntry, map[string]any{"rows": rows, "convert": true}))
			busy = true
		}
	}
	return busy
}

func (w *world) obey() {
	w.tick()
	for _, s := range w.shards {
		e := s.state.NextOrder(&w.orders)
		if e == nil {
			w.Fatalf("shard %d does not accept %s", s.id, wire.JSON(w.orders))
		}
		s.apply(w.now, e)
	}
}

func (w *world) changePolicies(policies []wire.Policy) {
	w.compareDerivedCounts(true)
	w.orders.Policies = wire.Policies{Revision: w.orders.Policies.Revision + 1, Active: policies, Bindings: w.bind(policies)}
	w.obey()
	w.model.policies, w.bindings = policies, w.orders.Policies.Bindings
	w.expire()
}

func (w *world) order(m wire.Migration, phase wire.Phase, dryRun bool) {
	w.compareDerivedCounts(len(w.model.policies) > 0)
	w.orders.Migration = nextOrder(w.orders.Migration, m, phase)
	w.orders.Migration.DryRun, w.orders.Migration.Vetted = dryRun, w.fence >= memory.MendedVersion
	w.obey()
}

// work runs up to this many batches on each shard, with life going on between
// them. A shard retires names as it ends Restore, and the model has only one
// history, so then the other shard finishes at once.
func (w *world) work(batches int) (total wire.Counts) {
	for busy := true; busy && batches > 0; batches-- {
		retiring := w.orders.Migration.Phase == wire.Restore &&
			slices.ContainsFunc(w.shards, func(s *replica) bool { return s.state.Report().Migration.Done })
		if busy = false; !retiring {
			w.live(w.IntN(6))
		}
		for _, s := range w.shards {
			if e := s.nextOfMigration(1 + w.IntN(8)); e != nil {
				s.apply(w.tick(), e)
				if busy = true; w.oneIn(10) {
					s.apply(w.tick(), e)
				}
			}
		}
	}
	for _, s := range w.shards {
		p := s.state.Report().Migration
		if p.Gap != nil {
			w.Fatalf("a gap in untouched evidence: %+v", p.Gap)
		}
		total.Collisions += p.Collisions
		total.MappedBack += p.MappedBack
		total.LeftOutErased += p.LeftOutErased
	}
	return total
}

// release takes a random migration to one of its ends.
func (w *world) release() {
	const toTheEnd = math.MaxInt
	m := w.migration()
	mapping, err := rekey.Compile(m)
	if err != nil {
		w.Fatal(err)
	}
	if w.oneIn(8) {
		w.order(m, wire.Check, true)
		w.work(toTheEnd)
		w.order(m, wire.Abandon, true)
		w.seen["dry run"]++
	}
	if !w.oneIn(6) {
		for _, r := range w.collisions(mapping) {
			if w.oneIn(3) { // leaves dead rows in the way
				w.send(r.Owner, wire.Op{Kind: wire.EraseNamespace, Namespace: r.Namespace})
			} else {
				w.send(r.Owner, wire.Op{Kind: wire.EraseKey, Namespace: r.Namespace, Key: r.Key})
			}
		}
	}
	w.order(m, wire.Check, false)
	w.closed = mapping
	before := len(w.collisions(mapping))
	found := int(w.work(toTheEnd).Collisions)
	if after := len(w.collisions(mapping)); found > before || found < after {
		w.Fatalf("Check found %d collisions, of %d at its start and %d at its end", found, before, after)
	}
	if found > 0 {
		w.order(m, wire.Abandon, false)
		w.closed = nil
		w.seen["collision"]++
		return
	}

	phase := pick(w.dice, []wire.Phase{wire.Move, wire.Move, wire.Move, wire.Move, wire.Audit})
	w.order(m, phase, false)
	w.setNames(m, wire.BothNames)
	w.work(w.IntN(12))
	if phase == wire.Audit || w.oneIn(6) {
		w.order(m, wire.Audit, false)
		w.work(w.IntN(4))
		w.order(m, wire.Move, false)
		w.seen["second move"]++
	}
	if w.oneIn(2) {
		w.work(toTheEnd)
		w.order(m, wire.Commit, false)
		w.setNames(m, wire.NewNames)
		w.work(toTheEnd)
		w.seen["commit"]++
	} else {
		w.order(m, wire.Audit, false)
		w.work(toTheEnd)
		w.order(m, wire.Restore, false)
		total := w.work(toTheEnd)
		w.setNames(m, wire.OldNames)
		w.seen["rollback"]++
		w.seen["left out"] += int(total.LeftOutErased)
		w.seen["mapped back"] += int(total.MappedBack)
	}
	w.compare()
}

func (w *world) owners() []string {
	owners := map[string]bool{}
	for name := range w.records {
		owners[name.Owner] = true
	}
	return slices.Sorted(maps.Keys(owners))
}

// compare checks every record, and the bytes on every store.
func (w *world) compare() {
	for _, owner := range w.owners() {
		w.send(owner, wire.Op{Kind: wire.List, Limit: wire.MaxLimit, WithEmbeddings: true})
	}
	var owners []string
	var spanned []pair
	w.tick()
	w.bench.version = 2
	for _, s := range w.shards {
		for op := (wire.Op{Kind: wire.ListOwners, Limit: 2, Cursor: []byte{}}); op.Cursor != nil; {
			resp, _ := s.do(w.now, w.bench.request("", op), func() bool { return w.oneIn(3) })
			for _, r := range records(resp.Results[0]) {
				owners = append(owners, r.Owner)
			}
			if op.Cursor = resp.Results[0].Cursor; op.Cursor != nil && !s.state.Range().Contains(memory.Hash(op.Cursor)) {
				if want := s.state.Range().Last + 1; memory.Hash(op.Cursor).Point() != want {
					w.Fatalf("the owners of shard %d end with the cursor %x, not at %x", s.id, op.Cursor, want)
				}
				break
			}
		}
		pairs := s.dump()
		if !slices.Equal(pairs, s.echo.dump()) {
			w.Fatalf("the spans of shard %d differ from its other replica's", s.id)
		}
		spanned = append(spanned, pairs...)
	}
	// The other replicas are on two stores, which the first and the last shard reach.
	if echoed := len(w.shards[0].echo.dump(allState...)) + len(w.shards[len(w.shards)-1].echo.dump(allState...)); echoed != len(spanned) {
		w.Fatalf("the other replicas' stores hold %d keys, and their spans %d", echoed, len(spanned))
	}
	if slices.Sort(owners); !slices.Equal(owners, w.owners()) {
		w.Fatalf("the owners are %q, want %q", owners, w.owners())
	}
	slices.SortFunc(spanned, func(a, b pair) int { return cmp.Compare(a.Key, b.Key) })
	if !slices.Equal(spanned, w.shards[0].dump(allState...)) {
		w.Fatal("the shards' spans are not the whole store")
	}
	for _, p := range spanned {
		if strings.Contains(p.Key, marker) || p.Key[0] == layout.RequestSpace && strings.Contains(p.Value, marker) {
			w.Fatalf("a name or content in %q: %q", p.Key, p.Value)
		}
	}
}

// eraseEverything expects the sweeper to leave only counters, evidence, counts and rules.
func (w *world) eraseEverything() {
	for len(w.records) > 0 {
		r := pick(w.dice, w.sorted())
		op := wire.Op{Kind: pick(w.dice, []wire.OpKind{wire.EraseKey, wire.EraseNamespace, wire.EraseOwner})}
		if op.Kind != wire.EraseOwner {
			op.Namespace = r.Namespace
		}
		if op.Kind == wire.EraseKey {
			op.Key = r.Key
		}
		w.send(r.Owner, op)
	}
	// Rows that have expired must go too, but their buckets come due a little later.
	w.wait(time.Minute)
	for w.sweep(5) {
	}
	for _, p := range w.shards[0].dump(kv.Under(kv.In(layout.OwnerSpace))) {
		if part := p.Key[1+len(memory.Hash{})]; part != 'a' && part != 'e' && part != 'f' || strings.Contains(p.Value, marker) {
			w.Fatalf("left on disk: %q: %q", p.Key, p.Value)
		}
	}
	if w.compareDerivedCounts(false); len(w.derivedCounts) > 0 {
		w.Fatalf("after the last sweep, %d erases are still counting", len(w.derivedCounts))
	}
	w.wait(25 * time.Hour)
	for w.sweep(5) {
	}
	w.compare()
	rest := slices.DeleteFunc(w.shards[0].dump(allState...), func(p pair) bool { return p.Key[0] == layout.OwnerSpace })
	if len(rest) != 3*len(w.shards) || slices.ContainsFunc(rest, func(p pair) bool { return strings.Contains(p.Value, "ended") }) {
		w.Fatalf("besides owners, the store holds %q", rest)
	}
}
