package shard_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// A crowd is a leader with many writes in flight. It looks at each as it arrives, and logs it
// later, behind whatever else has happened by then.
type crowd struct {
	*bench
	dice
	inFlight []*wire.Entry
	outcomes []string
}

func newCrowd(t *testing.T, seed uint64) *crowd {
	c := &crowd{bench: &bench{replica: &replica{TB: t, store: newStore(), id: 1}, now: dawn, storeVersion: memory.StoreVersion}, dice: dice{rand.New(rand.NewPCG(seed, 0))}}
	c.reload()
	c.orders.Fences = memory.Versions{App: 1, Store: pick(c.dice, []memory.Version{2, 4, memory.StoreVersion, memory.StoreVersion})}
	c.logEntry(wire.JSONEntry(wire.FoundEntry, wire.Founding{Range: wire.Everywhere, Hasher: hasher, Fences: c.orders.Fences}))
	if c.oneIn(2) {
		c.orders.Backup = wire.BackupOrder{Step: 1, Stream: wire.Stream{ID: 1}}
	}
	for range 1500 {
		c.turn()
	}
	return c
}

func describe(outcome shard.Outcome) string {
	var response []byte
	if outcome.Response != nil {
		response = codec.Append(nil, outcome.Response)
	}
	return fmt.Sprintf("%q %v %d %d", response, outcome.Hid, outcome.Note, outcome.Rows)
}

func (c *crowd) logEntry(e *wire.Entry) {
	if e != nil {
		var sent wire.Entry
		must(0, codec.Decode(codec.Append(nil, e), &sent))
		c.outcomes = append(c.outcomes, describe(c.apply(c.tick(), &sent)))
		c.log = append(c.log[:len(c.outcomes)-1], sent)
	}
}

func (c *crowd) turn() {
	switch n := c.IntN(200); {
	case n < 80 || n < 170 && len(c.inFlight) < 3:
		c.arrive()
	case n < 170:
		i := c.IntN(len(c.inFlight))
		if c.logEntry(c.inFlight[i]); !c.oneIn(20) { // or else it is repeated
			c.inFlight = slices.Delete(c.inFlight, i, i+1)
		}
	case n < 175:
		c.wait(time.Duration(c.IntN(6000)) * time.Millisecond)
	case n < 180:
		c.renew()
	case n < 184:
		c.logEntry(c.nextSweep(c.now))
	case n < 185:
		c.orders.Policies = wire.Policies{Revision: c.orders.Policies.Revision + 1, Active: c.policies()}
	case n < 186:
		c.orders.Fences.Store = memory.StoreVersion
	case n < 187 && c.oneIn(8):
		c.logEntry(wire.JSONEntry(wire.SplitEntry, wire.Splitting{Split: wire.Split{Child: wire.GroupID(c.index + 1), At: c.state.Range().Last / 8 * 7}}))
	case n < 193:
		c.goOnRekeying()
	default:
		c.logEntry(c.state.NextOrder(&c.orders))
	}
}

func (c *crowd) goOnRekeying() {
	last, phase := c.orders.Migration, wire.Check
	if e := cmp.Or(c.state.NextOrder(&c.orders), c.state.NextMigrate(30)); e != nil {
		c.logEntry(e)
		return
	}
	switch {
	case last == nil:
	case last.Phase == wire.Check && c.state.Report().Migration.Collisions > 0:
		phase = wire.Abandon
	case last.Phase == wire.Check:
		phase = wire.Move
	case last.Phase == wire.Move:
		phase = pick(c.dice, []wire.Phase{wire.Commit, wire.Audit})
	case last.Phase == wire.Audit:
		phase = wire.Restore
	}
	if phase != wire.Check {
		c.orders.Migration = nextOrder(last, last.Migration, phase)
		return
	}
	m := wire.Migration{Name: "m", Version: 2} // to new names, since the others are all taken
	if c.oneIn(3) {
		m.From.Owner, m.To.Owner = new(pick(c.dice, ownerForms)), new(fmt.Sprint("o", c.index, ":{n}"))
	} else {
		m.From.Key, m.To.Key = new(pick(c.dice, keyForms)), new(fmt.Sprint("k", c.index, ":{id}"))
	}
	c.orders.Migration = nextOrder(last, m, phase)
}

// hotName is mostly of one owner, and in use.
func (c *crowd) hotName() memory.Name {
	name := c.name()
	if !c.oneIn(3) {
		name.Owner = marker + "u:0"
	}
	if c.oneIn(2) {
		name.Namespace = memory.NewNamespace(places[0]...)
	}
	if current, status := c.state.Rules().Names().Resolve(name); status == rekey.Retired {
		return current
	}
	if other, ok := c.state.Rules().Names().OtherName(name); ok && c.oneIn(2) {
		return other
	}
	return name
}

func (c *crowd) arrive() {
	name := c.hotName()
	c.version = memory.Version(1 + c.IntN(2))
	req := c.request(name.Owner)
	for ; !req.Writes() || c.oneIn(5); name = c.hotName() {
		op := c.op(name, c.now)
		switch twist := c.IntN(11); {
		case op.Kind != wire.Put && c.oneIn(2):
			continue
		case op.Kind == wire.Get:
			op.Kind, op.WithEmbeddings = wire.CheckKey, false
		case op.Kind != wire.Put:
		case twist == 0:
			op.IfRevision = new(uint64)
		case twist == 1:
			op.Sources = []memory.Source{c.hotName().Source()}
		case twist == 2:
			op.Lifetime = ttl(time.Duration(1+c.IntN(10)) * time.Millisecond)
		case twist == 3:
			op.MayBeResent = true
		case twist == 4:
			op.ExpiresWith = new(c.scope(name))
		}
		req.Ops = append(req.Ops, op)
	}
	if c.oneIn(60) {
		req.Ops = []wire.Op{pick(c.dice, []wire.Op{{Kind: wire.EraseOwner}, {Kind: wire.EraseNamespace, Namespace: c.scope(name)}})}
	}
	c.inFlight = append(c.inFlight, c.looked(req))
}

func (c *crowd) renew() {
	op := list("", 100)
	op.Renew = true
	req := c.request(c.hotName().Owner, op)
	if resp := c.read(c.state, req, 0, nil); resp.Err == nil && c.state.StoreFence() >= memory.StrictVersion {
		c.logEntry(shard.NewRenewal(req, resp).Next())
	}
}

// follow holds another replica to the leader. It applies runs of up to some length, and restarts now and then.
func (c *crowd) follow(longest int, change func(*wire.Entry)) {
	r := &replica{TB: c.TB, store: newStore(), id: 1}
	for r.reload(); int(r.index) < len(c.log); {
		c.evaluateInVain(r)
		b := r.store.Batch()
		run := r.state.Begin(b)
		for _, e := range c.log[r.index:min(int(r.index)+1+c.IntN(longest), len(c.log))] {
			change(&e)
			if got := describe(must(run.Apply(r.index+1, &e))); got != c.outcomes[r.index] {
				c.Fatalf("entry %d has the outcome\n%s, and on the leader\n%s", r.index+1, got, c.outcomes[r.index])
			}
			r.index++
		}
		r.state = run.End()
		must(0, b.Commit())
		if r.store.writeBack(r.id, r.state); c.oneIn(200 / longest) {
			r.reload()
		}
	}
	if !slices.Equal(r.dump(), c.dump()) {
		c.Fatal("the replicas' states differ")
	}
}

// evaluateInVain does what a node's scouts do, and a run that turns out to need the disk.
func (c *crowd) evaluateInVain(r *replica) {
	ahead, b := c.log[r.index:min(int(r.index)+5, len(c.log))], r.store.Batch()
	switch c.IntN(8) {
	case 0:
		r.state.Try(b, new(pick(c.dice, ahead)))
	case 1:
		run := r.state.Begin(b)
		for i := range ahead {
			must(run.Apply(r.index+1+uint64(i), &ahead[i]))
		}
		run.End()
	}
	must(0, b.Discard())
}

func eachCrowd(t *testing.T, test func(*crowd)) {
	longtest.Mark(t)
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			test(newCrowd(t, seed))
		})
	}
}

func TestHowALogIsCutIntoRunsChangesNothing(t *testing.T) {
	eachCrowd(t, func(c *crowd) { c.follow(pick(c.dice, []int{4, 40}), func(*wire.Entry) {}) })
}

// withoutKeys drops those, since the tests' store allocates for each.
type withoutKeys struct{ packed.Batch }

func (withoutKeys) Set(_, _ []byte) {}

func TestAPutInARunAllocatesOnlyItsResponse(t *testing.T) {
	const puts = 200
	b := newBenchAt(t, memory.StoreVersion)
	var entries []*wire.Entry
	for i := range puts + 1 {
		entries = append(entries, b.looked(b.request(fmt.Sprint("user-", i), put("notes/k", `1`, forever))))
	}
	run := b.state.Begin(withoutKeys{b.store.Store.Batch()})
	allocations := testing.AllocsPerRun(puts, func() {
		if outcome := must(run.Apply(b.index, entries[0])); outcome.Response.Err != nil {
			t.Fatal(outcome.Response.Err)
		}
		entries = entries[1:]
	})
	if allocations > 1 {
		t.Errorf("a put takes %v allocations", allocations)
	}
}
