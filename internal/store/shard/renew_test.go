package shard_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// renew does what a node does between a read and its answer.
func (r *replica) renew(at memory.Time, req *wire.Request, resp *wire.Response) *wire.Response {
	renewal := shard.NewRenewal(req, resp)
	for e := renewal.Next(); e != nil; e = renewal.Next() {
		applied := r.apply(at, e).Response
		if applied.Err != nil {
			return applied
		}
		renewal.Applied(applied.Results, r.state.Time())
	}
	return renewal.Response()
}

// renewing runs one of ana's reads, which renews.
func (b *bench) renewing(op wire.Op) []memory.Record {
	b.Helper()
	op.Renew = true
	req := b.request("ana", op)
	resp := b.renew(b.now.Add(2*time.Millisecond), req, b.send(req))
	if b.tick(); resp.Err != nil {
		b.Fatal(resp.Err)
	}
	return records(resp.Results[0])
}

func (b *bench) expires(path string, want memory.Time) {
	b.Helper()
	if got := records(b.ok("ana", on(wire.Get, path))); len(got) != 1 || got[0].ExpiresAt != want {
		b.Fatalf("%s is %+v, want it to expire at %s", path, got, want)
	}
}

func TestRenewalLeavesOrderAndRevisionsAlone(t *testing.T) {
	b := newBench(t)
	b.fill("ana", "notes", 900, ttl(time.Hour))
	before := records(b.ok("ana", list("notes", 900)))
	for range 2 { // the second gives an hour too
		b.wait(40 * time.Minute)
		for page := range 3 {
			op := list("notes", 300)
			op.Offset = 300 * page
			for i, got := range b.renewing(op) {
				want := before[op.Offset+i]
				if left := got.ExpiresAt.Sub(b.now).Round(time.Second); got.Revision != want.Revision || got.UpdatedAt != want.UpdatedAt || left != time.Hour {
					t.Fatalf("page %d has %s at revision %d with %s left, want %s at %d", page, got.Key, got.Revision, left, want.Key, want.Revision)
				}
			}
		}
		b.sweep()
	}
	b.apply(b.wait(62*time.Minute), shard.Sweep(shard.SweepRows)) // as an idle leader does now and then
	b.sweep()
	b.store.Scrub()
	b.store.writeBack(b.id, b.state)
	if left := b.store.stored(); len(left) > 10 {
		t.Fatalf("the sweep left %d keys of the renewed records", len(left))
	}
}

func TestRenewalNeverShortensOrOverflows(t *testing.T) {
	b := newBench(t)
	for _, far := range []memory.Time{memory.LastTime, memory.LastTime.Add(-time.Hour), memory.UntilErased} {
		b.ok("ana", put("notes/far", "{}", memory.Lifetime{Deadline: far}))
		b.wait(24 * time.Hour)
		b.renewing(on(wire.Get, "notes/far"))
		b.expires("notes/far", far)
	}
}

func TestRenewalRestartsAPolicyAndKeepsTheRecordsOwnDeadline(t *testing.T) {
	b := newBench(t)
	b.setPolicies(wire.Policy{Namespace: ns("notes"), MaxTTLSeconds: 60})
	b.ok("ana", put("notes/kept", "{}", forever), put("notes/day", "{}", ttl(24*time.Hour)))
	for range 3 {
		b.wait(40 * time.Second)
		b.renewing(list("notes", 10))
	}
	renewed := b.now
	b.expires("notes/kept", renewed.Add(time.Minute))
	b.setPolicies()
	b.expires("notes/kept", memory.UntilErased)
	b.expires("notes/day", renewed.Add(24*time.Hour))
}

func TestRenewalRevivesNothing(t *testing.T) {
	for name, end := range map[string]func(*bench){
		"expiry":            func(b *bench) { b.wait(6 * time.Second) },
		"a namespace erase": func(b *bench) { b.ok("ana", eraseNamespace("notes")) },
		"a policy that has ended": func(b *bench) {
			b.setPolicies(wire.Policy{Namespace: ns("notes"), MaxTTLSeconds: 1})
			b.wait(2 * time.Second)
			b.setPolicies()
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			b.ok("ana", put("notes/1", "{}", ttl(5*time.Second)))
			req := b.request("ana", wire.Op{Kind: wire.List, Limit: 1, Renew: true})
			resp := b.send(req)
			end(b)
			if err := b.renew(b.tick(), req, resp).Err; err != nil {
				t.Fatal(err)
			}
			b.holds("ana")
		})
	}
}

func TestALateOrFencedRenewalDoesNothing(t *testing.T) {
	for code, between := range map[memory.Code]func(*bench){
		memory.Unavailable: func(b *bench) { b.wait(wire.DefaultNotAfter) },
		memory.BelowFloor: func(b *bench) {
			b.orders.Fences.App, b.version = 2, 2
			b.obey()
		},
	} {
		b := newBench(t)
		deadline := b.ok("ana", put("notes/1", "{}", ttl(time.Hour))).ExpiresAt
		req := b.request("ana", wire.Op{Kind: wire.List, Limit: 1, Renew: true})
		resp := b.send(req)
		between(b)
		if err := b.renew(b.tick(), req, resp).Err; err == nil || err.Code != code {
			t.Errorf("got %v, want %s", err, code)
		}
		b.expires("notes/1", deadline)
	}
}

func TestRenewalLastsThroughARollback(t *testing.T) {
	for _, began := range []memory.Version{memory.MendedVersion, memory.StoreVersion} {
		b := newBenchAt(t, began)
		b.ok("ana", put("notes/1", `{"text":"tea"}`, ttl(time.Minute)))
		b.run(notesToEpisodic, wire.Check, wire.Move)
		b.fenceStore(memory.StoreVersion).wait(40 * time.Second)
		deadline := b.renewing(on(wire.Get, "notes/1"))[0].ExpiresAt
		b.wait(40 * time.Second)
		if counts := b.run(notesToEpisodic, wire.Audit, wire.Restore).Counts; counts.Restored != 1 || counts.MappedBack != 0 {
			t.Errorf("begun at floor %d, the row did not come back as it was moved: %+v", began, counts)
		}
		b.expires("notes/1", deadline)
	}
}

func TestRenewalLastsThroughARestore(t *testing.T) {
	k := newKept(t)
	k.setPolicies(wire.Policy{Namespace: ns("capped"), MaxTTLSeconds: 60})
	k.ok("ana", put("notes/1", "{}", ttl(time.Minute)), put("capped/1", "{}", forever))
	k.wait(40 * time.Second)
	k.renewing(list("", 10))
	k.backUp()
	k.wait(40 * time.Second)
	restored := k.restored()
	restored.holds("ana", "capped/1", "notes/1")
	restored.renewing(list("", 10))
	restored.expires("notes/1", restored.now.Add(time.Minute))
}

func TestAReadThatMissedARecordEndsOnlyWhenItIsAnswered(t *testing.T) {
	for _, answered := range []bool{false, true} {
		b := newBench(t)
		b.ok("ana", put("notes/1", "1", ttl(time.Hour)), put("notes/2", "1", ttl(time.Hour)), put("notes/3", "1", ttl(time.Hour)))
		req := b.request("ana", wire.Op{Kind: wire.List, Limit: 2, Renew: true})
		req.ID = memory.Hash{1}
		read := func() *shard.Renewal { return shard.NewRenewal(req, b.send(req)).RememberedBy(b.state, b.tick()) }
		log := func(r *shard.Renewal) *wire.Response {
			for e := r.Next(); e != nil; e = r.Next() {
				r.Applied(b.apply(b.tick(), e).Response.Results, b.now)
			}
			return r.Response()
		}
		first := read()
		b.ok("ana", on(wire.EraseKey, "notes/3"))
		if log(first); answered {
			first.Conclude()
			log(first)
		}
		if again := log(read()); (again.Err != nil) != answered {
			t.Errorf("answered: %v; the read that finds another record gets %v", answered, again.Err)
		}
	}
}
