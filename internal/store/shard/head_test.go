package shard_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/store/cache"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// heads is a replica's cache, used as a node uses it. Each read through it must
// give the very bytes that the keys give.
type heads struct {
	dice
	*replica
	budget cache.Budget
	cache  *cache.Cache
	batch  *cache.Batch
	open   []openFill // which end some commits later
	seen   map[string]int
	// afterApply, if set, follows each entry.
	afterApply func()
}

type openFill struct {
	*cache.Fill
	place memory.Hash
}

func (r *replica) keepHeads(seed uint64, limit int64, seen map[string]int) *heads {
	h := &heads{dice: dice{rand.New(rand.NewPCG(seed, 7))}, replica: r, seen: seen}
	h.budget.Limit = limit
	h.cache = cache.New(&h.budget)
	h.batch, r.heads = h.cache.NewBatch(new(sync.Mutex)), h
	return h
}

// check returns what the keys give, or nil, and whether the cache alone gave it too.
func (h *heads) check(req *wire.Request) (_ *wire.Response, hit bool) {
	anyone, _ := new(access.Keyring).Identify(access.Plain, nil)
	permit, _ := anyone.Permit(req, 0)
	admission, refusal := h.state.Admit(req, permit)
	if refusal != nil {
		return nil, false
	}
	const most = 2 << 20
	place, present := admission.Place(), h.state.Time()
	var want, got shard.Found
	h.view(func(snapshot kv.Reader) {
		want = admission.Read(most, snapshot, present, nil)
		misses := len(req.Ops)
		if head := h.cache.Head(place, time.Duration(h.index)*time.Millisecond); head != nil {
			if got = admission.ReadHead(most, head, nil, present, nil); got.Partial != nil {
				if admission, misses = admission.After(got.Partial), got.Partial.Missed(); misses < len(req.Ops) {
					h.seen["head lacks a part"]++
				}
			} else if hit = got.Corrupt == nil; hit {
				h.seen["head hit"]++
				return
			}
		}
		fill := h.cache.Begin(place, misses)
		got = admission.ReadHead(most, must(fill.Open(snapshot)), snapshot, present, nil)
		h.open = append(h.open, openFill{fill, place})
	})
	if want.Response == nil || got.Response == nil || !bytes.Equal(codec.Append(nil, got.Response), codec.Append(nil, want.Response)) {
		h.Fatalf("for %+v\na head gives %+v, %+v (hit: %v)\nand the keys %+v, %+v", req.Ops, got, got.Response, hit, want, want.Response)
	}
	if h.budget.Used() > h.budget.Limit {
		h.Fatalf("%d bytes are cached, of %d allowed", h.budget.Used(), h.budget.Limit)
	}
	return want.Response, hit
}

// endFills ends each open Fill with a chance of one in n.
func (h *heads) endFills(n int) {
	open := h.open
	h.open = nil
	for _, f := range open {
		if !h.oneIn(n) {
			h.open = append(h.open, f)
		} else if rows := h.cache.End(f.Fill, true, 0).Load; rows > 0 {
			h.seen["head loaded in the background"]++
			load := h.cache.BeginLoad(f.place, rows)
			h.view(func(snapshot kv.Reader) { must(load.Open(snapshot)) })
			h.open = append(h.open, openFill{load, f.place})
		}
	}
}

// probe checks a few short reads of an owner, and the later pages of its lists.
func (h *heads) probe(b *bench, owner string, draw func() wire.Op) {
	var ops []wire.Op
	for range 1 + h.IntN(3) {
		ops = append(ops, draw())
	}
	for len(ops) > 0 {
		resp, _ := h.check(b.request(owner, ops...))
		if h.endFills(2); resp == nil || resp.Err != nil || resp.Results[0].Cursor == nil || h.oneIn(2) {
			return
		}
		ops, ops[0].Cursor = ops[:1], resp.Results[0].Cursor
	}
}

// shadow has every history of the model read through heads too, with dice of their own.
func (w *world) shadow(s *replica, seed uint64) {
	h := s.keepHeads(seed, []int64{40 << 10, 300 << 10, 64 << 20}[seed%3], w.seen)
	requests := bench{storeVersion: w.store}
	h.afterApply = func() {
		requests.version = memory.Version(1 + h.IntN(2))
		h.probe(&requests, h.name().Owner, func() wire.Op {
			name := h.name()
			op := wire.Op{Kind: wire.Get, Namespace: name.Namespace, Key: name.Key, WithEmbeddings: h.oneIn(4)}
			if h.oneIn(2) {
				op.Kind, op.Key, op.Limit = wire.List, "", 1+h.IntN(8)
				op.Namespace = pick(h.dice, []memory.Namespace{{}, name.Namespace, h.scope(name)})
			}
			return op
		})
	}
}

// The model's owners are small. These outgrow their heads, and leave much garbage in them.
func TestHeadsOfLargeOwnersMatchTheKeys(t *testing.T) {
	seen := map[string]int{}
	spaces := []string{"a", "a/b", "a/c", "d", ""}
	for seed := range uint64(max(*seeds/4, 3)) {
		b := newBench(t)
		b.raiseStoreFence()
		b.fill("ana", "a/b", 400, forever)
		b.fill("ana", "d", int(seed%2)*900, forever)
		h := b.keepHeads(seed, []int64{64 << 20, 6 << 20, 1 << 20}[seed%3], seen)
		path := func() string {
			return fmt.Sprint(spaces[min(h.IntN(len(spaces)), h.IntN(len(spaces)))], "/", h.IntN(pick(h.dice, []int{5, 500, 5000})))
		}
		for range 2500 {
			owner := pick(h.dice, []string{"ana", "ana", "bo"})
			switch n := h.IntN(1000); {
			case n < 1 && h.oneIn(2):
				b.ok(owner, wire.Op{Kind: wire.EraseOwner})
			case n < 3:
				b.ok(owner, eraseNamespace(pick(h.dice, spaces[:4])))
			case n < 10:
				b.sweep()
			case n < 60:
				b.ok(owner, on(wire.EraseKey, path()))
			default:
				var ops []wire.Op
				for range 1 + h.IntN(3) {
					value := fmt.Sprintf(`"%d%s"`, h.Uint32(), strings.Repeat(".", pick(h.dice, []int{0, 0, 0, 0, 0, 0, 300, 300, 300, 2100})))
					ops = append(ops, put(path(), value, pick(h.dice, []memory.Lifetime{forever, forever, ttl(time.Second)})))
				}
				b.ok(owner, ops...)
			}
			h.probe(b, owner, func() wire.Op {
				if h.oneIn(3) {
					return list(pick(h.dice, spaces), pick(h.dice, []int{1, 5, 20, 20, 20, 20, 20, 100, 400}))
				}
				return on(wire.Get, path())
			})
		}
		if h.cache.Clear(); h.budget.Used() != 0 {
			t.Fatalf("seed %d: %d bytes are left after Clear", seed, h.budget.Used())
		}
	}
	if t.Log(seen); len(seen) != 3 {
		t.Errorf("the histories had only %v", seen)
	}
}

func TestABusyOwnerStaysCachedAndSmall(t *testing.T) {
	b := newBench(t)
	b.fill("ana", "facts", 100, forever)
	h := b.keepHeads(1, 1<<30, map[string]int{})
	for turn := range 3000 {
		working := fmt.Sprint("turns/", turn)
		b.ok("ana", put(working, `"`+strings.Repeat("x", 1000)+`"`, forever))
		_, hit := h.check(b.request("ana", list("turns", 20), list("facts", 20), on(wire.Get, working), on(wire.Get, fmt.Sprint("facts/", turn%150))))
		if h.endFills(1); hit != (turn > 0) {
			t.Fatalf("turn %d: hit is %v", turn, hit)
		}
	}
	if h.budget.Used() > 1<<20 {
		t.Fatalf("writes gave one owner %d bytes", h.budget.Used())
	}
	for i := range 200 {
		b.ok("ana", put(fmt.Sprint("turns/", i), `1`, forever))
	}
	if h.budget.Used() > 1<<10 {
		t.Fatalf("an owner that nobody reads keeps %d bytes", h.budget.Used())
	}
}

func TestARowThatWasLetGoIsStillFound(t *testing.T) {
	b := newBench(t)
	b.fill("ana", "facts", 1000, forever)
	h := b.keepHeads(1, 1<<30, map[string]int{})
	get := b.request("ana", on(wire.Get, "facts/new"))
	h.check(get)
	h.endFills(1)
	if _, hit := h.check(get); !hit {
		t.Fatal("the head has not learnt that the name is absent")
	}
	b.ok("ana", put("facts/new", `1`, forever))
	b.fill("ana", "facts", 300, forever)
	if resp, hit := h.check(get); hit || resp.Results[0].Records.Len() != 1 {
		t.Fatalf("got %+v; hit is %v", resp, hit)
	}
}

func TestMissesLoadALargeOwnerWhole(t *testing.T) {
	b := newBench(t)
	b.fill("ana", "facts", 3000, forever)
	h, misses := b.keepHeads(1, 1<<30, map[string]int{}), 0
	for i := range 3100 {
		if _, hit := h.check(b.request("ana", on(wire.Get, fmt.Sprint("facts/", i)))); !hit {
			misses++
		}
		h.endFills(1)
	}
	if misses < 16 || misses > 70 {
		t.Fatalf("%d gets missed", misses)
	}
}

// BenchmarkHead times a read that its owner's head answers, up to the reply's bytes.
func BenchmarkHead(b *testing.B) {
	s := newBench(b)
	s.raiseStoreFence()
	h := s.keepHeads(1, 1<<30, map[string]int{})
	anyone, _ := new(access.Keyring).Identify(access.Plain, nil)
	for i := range benchOwners {
		owner := fmt.Sprint("user-", i)
		s.fill(owner, "notes", benchRecords/2, forever)
		s.fill(owner, "facts", benchRecords/2, forever)
		h.check(s.request(owner, list("notes", 1), list("facts", 1)))
		h.endFills(1)
	}
	for name, op := range map[string]wire.Op{"list20": list("notes", 20), "get": on(wire.Get, "notes/7")} {
		var requests []*wire.Request
		zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 1, benchOwners-1)
		for range 1 << 12 {
			requests = append(requests, s.request(fmt.Sprint("user-", zipf.Uint64()), op))
		}
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				req := requests[i%len(requests)]
				permit, _ := anyone.Permit(req, 0)
				admission, _ := s.state.Admit(req, permit)
				resp := admission.ReadHead(2<<20, h.cache.Head(admission.Place(), 0), nil, s.now, nil).Response
				if resp.Results[0].Records.Len() != max(op.Limit, 1) {
					b.Fatalf("%+v", resp)
				}
				resp.Send(func([]byte) {})
			}
		})
	}
}
