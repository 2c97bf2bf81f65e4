package shard_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

var (
	dawn    = memory.TimeOf(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
	hasher  = memory.Hasher{Key: memory.Hash{1, 2, 3}}
	forever = memory.Lifetime{Deadline: memory.UntilErased}
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A replica is one shard on a store, driven as a node would drive it.
type replica struct {
	testing.TB
	store *store
	id    wire.GroupID
	state *shard.State
	index uint64
	echo  *replica     // gets every entry too
	log   []wire.Entry // kept unless nil

	atDeadRow bool // the last Inspection ended so
	ahead     shard.Lookahead
	sending
}

func newReplica(t testing.TB, store *store, id wire.GroupID, r wire.Range) *replica {
	rep := &replica{TB: t, store: store, id: id}
	rep.reload()
	rep.apply(dawn, wire.JSONEntry(wire.FoundEntry, wire.Founding{Range: r, Hasher: hasher, Fences: memory.Versions{App: 1, Store: 1}}))
	return rep
}

func (r *replica) view(read func(packed.Reader)) {
	snapshot := r.store.Snapshot()
	read(snapshot)
	if err := snapshot.Close(); err != nil {
		r.Fatal(err)
	}
}

func (r *replica) reload() {
	r.view(func(s packed.Reader) { r.state = must(shard.Load(s, r.id, memory.StoreVersion)) })
	r.store.states[r.id] = r.state
}

func (r *replica) try(at memory.Time, e *wire.Entry) (shard.Outcome, error) {
	e.Time = at
	r.index++
	b := r.store.Batch()
	next, outcome, err := r.state.Apply(b, r.index, e)
	if err != nil {
		return outcome, err
	}
	r.keepRecorded(r.state, next)
	if r.state, err = next, b.Commit(); err == nil {
		r.store.writeBack(r.id, next)
	}
	return outcome, err
}

func (r *replica) apply(at memory.Time, e *wire.Entry) shard.Outcome {
	outcome, err := r.try(at, e)
	if err != nil {
		r.Fatal(err)
	}
	if r.log != nil {
		r.log = append(r.log, *e)
	}
	if r.store.applied != nil {
		r.store.applied(r)
	}
	if r.echo != nil {
		looking := *e
		looking.Look = wire.Look{}
		r.echo.apply(at, &looking)
	}
	return outcome
}

// do answers a request that arrives at the given present.
func (r *replica) do(present memory.Time, req *wire.Request, slow func() bool) (resp *wire.Response, hid bool) {
	if err := shard.Check(req); err != nil {
		return wire.Refusal(err), false
	}
	filters, invalid := shard.ParseFilters(r.state.StoreFence(), req)
	if invalid != nil {
		return wire.Refusal(invalid), false
	}
	if !req.Writes() {
		if resp = r.read(r.state, req, present, slow); resp == nil {
			r.apply(present, &wire.Entry{Kind: wire.TimeEntry})
			resp = r.read(r.state, req, present, slow)
		}
		return resp, false
	}
	before, snapshot := r.state.At(present), r.store.Snapshot()
	e := writeEntry(req)
	if r.state.WantsLook(req) {
		lent := &lender{Reader: snapshot}
		e.Look = r.state.Look(lent, r.state.Place(req.Owner), req)
		lent.takeBack()
	}
	refusal := r.aim(present, req, e)
	outcome := r.apply(present, e)
	if meant := shard.StandsFor(outcome.Response.Err); meant != outcome.Response.Err && refusal != nil {
		outcome.Response.Err = refusal
	}
	if resp = outcome.Response; resp.Err == nil && req.Reads() {
		resp = must(before.Complete(wire.MaxRecordsBytes, snapshot, nil, nil, filters, req, &outcome))
	}
	if err := snapshot.Close(); err != nil {
		r.Fatal(err)
	}
	return resp, outcome.Hid
}

// read returns nil if the logged time must advance first.
func (r *replica) read(state *shard.State, req *wire.Request, present memory.Time, slow func() bool) (resp *wire.Response) {
	r.view(func(s packed.Reader) {
		var needsTime bool
		var err error
		lent := &lender{Reader: s}
		defer lent.takeBack()
		if resp, needsTime, err = readFrom(state, lent, req, present, slow); err != nil || needsTime != (resp == nil) {
			r.Fatalf("Read returned %v, %v, %v", resp, needsTime, err)
		}
	})
	if kind := req.Ops[0].Kind; resp != nil && resp.Err == nil && slow == nil && (kind == wire.Get || kind == wire.List) {
		r.readCached(state, req, present, codec.Append(nil, resp))
	}
	return resp
}

// readCached holds the ways of reading that use the cache to what a plain snapshot gave.
func (r *replica) readCached(state *shard.State, req *wire.Request, present memory.Time, want []byte) {
	var cached packed.Cached
	cached.Open(r.store.Store, state.Place(req.Owner), nil)
	resp, _, err := readFrom(state, &cached, req, present, nil)
	if cached.Missed() {
		snapshot := r.store.SnapshotOf(state.Place(req.Owner))
		resp, _, err = readFrom(state, snapshot, req, present, nil)
		err = cmp.Or(snapshot.Close(), err)
	}
	if err != nil || resp == nil || !bytes.Equal(codec.Append(nil, resp), want) {
		r.Fatalf("through the cache, which missed (%v), the read gets %+v, %v", cached.Missed(), resp, err)
	}
}

func writeEntry(req *wire.Request) *wire.Entry {
	return &wire.Entry{Kind: wire.WriteEntry, Body: codec.Append(nil, req)}
}

func (r *replica) nextSweep(present memory.Time) (e *wire.Entry) {
	r.view(func(s packed.Reader) { e = r.state.NextSweep(s, present, shard.SweepRows) })
	if r.state.Converting() {
		return shard.Convert(shard.SweepRows)
	}
	return e
}

type pair struct{ Key, Value string }

func (r *replica) dump(spans ...kv.Span) []pair {
	if spans == nil {
		r.view(func(s packed.Reader) { spans = r.state.Spans(s) })
	}
	return r.store.dump(spans...)
}

// A bench is a lone shard with a clock, for tests that tell a story.
type bench struct {
	*replica
	beforeWaiting func() // or nil
	now           memory.Time
	version       memory.Version
	storeVersion  memory.Version // of its requests, if not 1
	ids           uint64
	orders        wire.Orders

	withholdsWord bool // its lines go without --may-revive
}

// newBench is at the newest store floor.
func newBench(t testing.TB) *bench { return newBenchOn(t, newStore()) }

func newBenchOn(t testing.TB, store *store) *bench {
	if onOlderRows(t) {
		return foundBench(t, store, memory.DerivedVersion)
	}
	return foundBench(t, store, memory.StoreVersion)
}

// newBenchAt is for a test of an upgrade, or of how old entries apply.
func newBenchAt(t testing.TB, floor memory.Version) *bench { return foundBench(t, newStore(), floor) }

func foundBench(t testing.TB, store *store, floor memory.Version) *bench {
	b := &bench{replica: newReplica(t, store, 1, wire.Everywhere), now: dawn, version: 1}
	if b.fenceStore(floor); floor > memory.StrictVersion {
		b.sweep() // which ends the conversion
	}
	return b
}

func (b *bench) fenceStore(version memory.Version) *bench {
	if b.Helper(); version < b.state.StoreFence() {
		b.Fatalf("the store floor is %d already; begin with newBenchAt", b.state.StoreFence())
	}
	b.storeVersion, b.orders.Fences.Store = version, version
	b.obey()
	return b
}

func (b *bench) tick() memory.Time { return b.wait(time.Millisecond) }

func (b *bench) wait(d time.Duration) memory.Time {
	if b.beforeWaiting != nil && d >= time.Second {
		b.beforeWaiting()
	}
	b.now = b.now.Add(d)
	return b.now
}

func (b *bench) request(owner string, ops ...wire.Op) *wire.Request {
	req := &wire.Request{Owner: owner, Ops: b.withWord(ops), NotAfter: b.now.Add(wire.DefaultNotAfter)}
	req.Lease.Versions = memory.Versions{App: b.version, Store: max(b.storeVersion, 1)}
	b.ids++
	binary.BigEndian.PutUint64(req.ID[:], b.ids*0x9e3779b97f4a7c15)
	return req
}

func (b *bench) send(req *wire.Request) *wire.Response {
	resp, _ := b.do(b.tick(), req, nil)
	if resp.Err != nil && resp.Err.Code == memory.Unavailable && req.Imports() && b.settleMarks() {
		return b.send(req)
	}
	if resp.Err != nil && resp.Err.Code == wire.PastNeeded && req.Past == (wire.Past{}) {
		return b.send(b.withPast(req))
	}
	return resp
}

// ok runs operations that must succeed, and returns the last one's Result.
func (b *bench) ok(owner string, ops ...wire.Op) wire.Result {
	b.Helper()
	resp := b.send(b.request(owner, ops...))
	if resp.Err != nil {
		b.Fatal(resp.Err)
	}
	return resp.Results[len(ops)-1]
}

func (b *bench) refused(code memory.Code, req *wire.Request) *wire.Response {
	b.Helper()
	resp := b.send(req)
	if resp.Err == nil || resp.Err.Code != code {
		b.Fatalf("got %v, want %s", resp.Err, code)
	}
	return resp
}

// holds checks the names in a list of all of an owner's records.
func (b *bench) holds(owner string, paths ...string) {
	b.Helper()
	var got []string
	for _, record := range records(b.ok(owner, list("", wire.MaxLimit))) {
		got = append(got, strings.Join(append(record.Namespace.Labels(), record.Key), "/"))
	}
	if !slices.Equal(got, paths) {
		b.Fatalf("%s holds %q, want %q", owner, got, paths)
	}
}

// fill puts count records into a namespace.
func (b *bench) fill(owner, namespace string, count int, lifetime memory.Lifetime) {
	for first := 0; first < count; first += wire.MaxOps {
		var ops []wire.Op
		for i := first; i < min(count, first+wire.MaxOps); i++ {
			ops = append(ops, put(fmt.Sprint(namespace, "/", i), `{"text":"`+strings.Repeat("x", 389)+`"}`, lifetime))
		}
		b.ok(owner, ops...)
	}
}

func (b *bench) sweep() {
	for e := b.nextSweep(b.tick()); e != nil; e = b.nextSweep(b.tick()) {
		b.apply(b.now, e)
	}
}

// obey logs what is missing of the orders, and reports whether anything was.
func (b *bench) obey() (news bool) {
	for e := b.state.NextOrder(&b.orders); e != nil; e = b.state.NextOrder(&b.orders) {
		b.apply(b.tick(), e)
		news = true
	}
	return news
}

func (b *bench) setPolicies(policies ...wire.Policy) {
	b.orders.Policies = wire.Policies{Revision: b.orders.Policies.Revision + 1, Active: policies}
	b.obey()
}

func nextOrder(last *wire.MigrationOrder, m wire.Migration, phase wire.Phase) *wire.MigrationOrder {
	next := wire.MigrationOrder{Migration: m, Phase: phase, Step: 1}
	if last != nil {
		next.Seq, next.Step = last.Seq, last.Step+1
	}
	if phase == wire.Check {
		next.Seq++
	}
	return &next
}

func (b *bench) begin(m wire.Migration, phase wire.Phase) (accepted bool) {
	last := b.orders.Migration
	b.orders.Migration = nextOrder(last, m, phase)
	b.orders.Migration.Vetted = phase == wire.Check && b.orders.Fences.Store >= memory.MendedVersion || phase != wire.Check && last != nil && last.Vetted
	b.orders.Migration.KeepsClosings = phase == wire.Check && b.orders.Fences.Store >= memory.ClosedNames || phase != wire.Check && last != nil && last.KeepsClosings
	return b.obey()
}

// run takes a migration through whole phases.
func (b *bench) run(m wire.Migration, phases ...wire.Phase) wire.Progress {
	b.Helper()
	for _, phase := range phases {
		if !b.begin(m, phase) {
			b.Fatalf("the shard did not accept phase %s", phase)
		}
		b.finish()
	}
	return b.state.Report().Migration
}

func (b *bench) finish() {
	for e := b.nextOfMigration(500); e != nil; e = b.nextOfMigration(500) {
		b.apply(b.tick(), e)
	}
}

// nextOfMigration returns what a leader would log next for so many rows of the step, or nil.
func (r *replica) nextOfMigration(rows int) (e *wire.Entry) {
	if !r.state.Inspects() || r.atDeadRow {
		r.atDeadRow = false
		return r.state.NextMigrate(rows)
	}
	r.view(func(s packed.Reader) {
		in := r.state.Inspect(s, r.ahead)
		_, more, err := in.Step((rows + 1) / 2)
		if more && err == nil {
			_, _, err = in.Step(rows / 2)
		}
		if err != nil {
			r.Fatal(err)
		}
		e, r.atDeadRow, r.ahead = in.Entry(), in.AtDeadRow, in.Ahead
	})
	return e
}

var notesToEpisodic = wire.Migration{
	Name:    "episodic",
	Version: 2,
	From:    wire.Pattern{Namespace: &[]string{"notes"}, Key: new("{id}")},
	To:      wire.Pattern{Namespace: &[]string{"episodic", "v2"}, Key: new("note:{id}")},
	Fields:  map[string]string{"text": "content"},
}

func renaming(from, to string) wire.Migration {
	return wire.Migration{Name: to, Version: 1, From: wire.Pattern{Namespace: &[]string{from}}, To: wire.Pattern{Namespace: &[]string{to}}}
}

func ns(path string) memory.Namespace {
	return memory.NewNamespace(strings.FieldsFunc(path, func(r rune) bool { return r == '/' })...)
}

// on returns an operation on a path of labels and a key.
func on(kind wire.OpKind, path string) wire.Op {
	i := strings.LastIndexByte(path, '/')
	return wire.Op{Kind: kind, Namespace: ns(path[:i+1]), Key: path[i+1:]}
}

func put(path, value string, lifetime memory.Lifetime) wire.Op {
	op := on(wire.Put, path)
	op.Value, op.Lifetime = []byte(value), lifetime
	return op
}

func list(namespace string, limit int) wire.Op {
	return wire.Op{Kind: wire.List, Namespace: ns(namespace), Limit: limit}
}

func eraseNamespace(namespace string) wire.Op {
	return wire.Op{Kind: wire.EraseNamespace, Namespace: ns(namespace)}
}

func ttl(d time.Duration) memory.Lifetime { return memory.Lifetime{TTL: d} }

func records(result wire.Result) (all []memory.Record) {
	if err := result.Records.Each(func(r memory.Record) { all = append(all, r) }); err != nil {
		panic(err)
	}
	return all
}

// readFrom reads as a caller of a cluster without keys.
func readFrom(s *shard.State, r packed.Reader, req *wire.Request, present memory.Time, slow func() bool) (_ *wire.Response, needsTime bool, _ error) {
	anyone, _ := new(access.Keyring).Identify(access.Plain, nil)
	permit, _ := anyone.Permit(req, 0)
	admission, refusal := s.Admit(req, permit)
	if refusal != nil {
		return refusal, false, nil
	}
	found := admission.Read(wire.MaxRecordsBytes, r, present, slow)
	return found.Response, found.NeedsTime, found.Corrupt
}
