package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// A Call is a request to send, as it is, through a session or the Go client.
type Call struct {
	Owner string
	Ops   []wire.Op // more than one is a batch
	ID    string    // the idempotency key, or empty

	Guarded bool // see Guard

	after uint64 // the pages before have shown the list down to this revision
	next  *Call
}

// Guard returns nil unless the call is Guarded. Such a call has no put to guard, so it must be served as any other.
func (c *Call) Guard() *wire.Guard {
	if !c.Guarded {
		return nil
	}
	return new(wire.Guard)
}

// NextPage returns the call that continues a finished list, or nil at its end.
func (c *Call) NextPage() *Call { return c.next }

// A Process draws the calls of one reader/writer. It may have several under way,
// but its methods must be called one at a time.
type Process struct {
	Name    string
	Version memory.Version // may be changed while no call is under way
	Derives bool           // some of its puts name sources
	Renews  bool           // some of its reads renew and some of its puts revise
	Guards  bool           // some of its writes have a guard and some of its lists an order, which take store version 5

	AsksErases  bool // some of its gets ask for the last erase, which takes store version 6
	WideFilters bool // some of its filters have $or, $not, $exists and $updated_at, and some searches a Ranking, which take store version 7
	Modelless   bool // its embeddings name no model, as before store version 7
	Dates       bool // its values have a date, and half of its wide filters bound that or $created_at

	world *World
	rng   *rand.Rand
	drawn int // makes values and ids unique

	turnOwner, turnLeft int
	followUps           []*Call                // further pages and repeats
	revisions           map[memory.Name]uint64 // the last seen, for conditional writes
	epochs              map[string]uint64
}

// Process returns a new process. Its name goes into its values, so no other in
// the run may have it, not even its own restart.
func (w *World) Process(name string, version memory.Version) *Process {
	return &Process{
		Name: name, Version: version, world: w,
		rng:       rand.New(rand.NewPCG(w.Seed, xxhash.Sum64String(name))),
		revisions: map[memory.Name]uint64{}, epochs: map[string]uint64{},
	}
}

// Next draws a call. Absolute deadlines are counted from now.
func (p *Process) Next(r *Releases, now check.Time) *Call {
	switch {
	case len(p.followUps) > 0 && p.rng.IntN(2) == 0:
		call := *p.followUps[0]
		p.followUps = p.followUps[1:]
		return &call
	case p.rng.Float64() < p.world.Adversarial:
		return p.adversarial(r, now)
	}
	return p.turn(r)
}

// Load returns a put of the i'th of the world's Records, to last a day.
func (p *Process) Load(r *Releases, i int) *Call {
	var record Record
	if len(p.world.Input) > 0 {
		record = p.world.own(p.world.Input[i])
	} else {
		record = p.world.record(i%p.world.Owners, i/p.world.Owners)
	}
	name := r.aliases(record.Name, p.Version).usual
	return single(name, p.put(record, name, memory.Lifetime{TTL: day}))
}

// ReadBack returns a list of all that one of the world's Owners has. After the
// last fault, a run should make it for each owner and follow NextPage to the end.
func (p *Process) ReadBack(r *Releases, owner int) *Call {
	return single(r.aliases(p.world.record(owner, 0).Name, p.Version).usual, wire.Op{Kind: wire.List, Limit: 200})
}

// Begin returns the event of a call whose outcome is not known: the one to keep
// if the process dies, or the run ends, before Finish.
func (p *Process) Begin(call *Call, start check.Time) check.Call {
	event := check.Call{
		Process: p.Name, Version: p.Version, Owner: call.Owner, ID: call.ID, Guarded: call.Guarded,
		Ops: make([]check.Op, len(call.Ops)), Start: start, End: check.Never, Err: memory.OutcomeUnknown,
	}
	for i := range call.Ops {
		event.Ops[i] = check.OpOf(&call.Ops[i])
		event.Ops[i].After = call.after
	}
	return event
}

// Finish returns the event of a call that has returned, and learns from it. An
// error without a code leaves the outcome unknown.
func (p *Process) Finish(call *Call, start, end check.Time, results []check.Result, err error) check.Call {
	event := p.Begin(call, start)
	event.End = end
	if code := memory.CodeOf(err); code != "" || err == nil {
		event.Err = code
	}
	if err == nil {
		event.Results = results
		p.learn(call, results)
	}
	if call.ID != "" && p.rng.IntN(3) > 0 {
		p.followUps = append(p.followUps, call)
	}
	return event
}

// FinishResponse is Finish for a session's last response.
func (p *Process) FinishResponse(call *Call, start, end check.Time, resp *wire.Response) check.Call {
	if resp.Err != nil {
		return p.Finish(call, start, end, nil, resp.Err)
	}
	results, err := check.ResultsOf(call.Ops, resp)
	return p.Finish(call, start, end, results, err)
}

// maxRemembered bounds a process's memory of revisions and epochs.
const maxRemembered = 4096

func (p *Process) learn(call *Call, results []check.Result) {
	if len(p.revisions)+len(p.epochs) > maxRemembered {
		clear(p.revisions)
		clear(p.epochs)
	}
	for i := range min(len(call.Ops), len(results)) {
		op, result := call.Ops[i], &results[i]
		if result.Err != "" {
			continue
		}
		p.epochs[call.Owner] = result.Epoch
		last := result.Revision
		if len(result.Rows) > 0 {
			last = result.Rows[len(result.Rows)-1].Revision
		}
		switch {
		case op.Key != "":
			p.revisions[memory.Name{Owner: call.Owner, Namespace: op.Namespace, Key: op.Key}] = last
		case op.Kind == wire.List && op.Order == nil && len(result.Cursor) > 0 && last > 0:
			if op.Cursor = slices.Clone(result.Cursor); call.after != 0 && last >= call.after {
				last = 1 // it has come to the records that were rewritten
			}
			call.next = &Call{Owner: call.Owner, Ops: []wire.Op{op}, after: last}
			if op.Limit < turnLimit && (call.after != 0 || p.oneIn(2)) {
				p.followUps = append(p.followUps, call.next)
			}
		}
	}
}

const (
	day       = 24 * time.Hour
	turnCalls = 10
	turnLimit = 20
)

// turn draws the next call of an assistant's turn.
func (p *Process) turn(r *Releases) *Call {
	if p.turnLeft == 0 {
		p.turnOwner, p.turnLeft = p.uneven(p.world.Owners), turnCalls
	}
	p.turnLeft--
	record := p.world.record(p.turnOwner, p.rng.IntN(p.world.keys(p.turnOwner)))
	name := r.aliases(record.Name, p.Version).usual
	switch {
	case p.turnLeft >= 4:
		return single(name, wire.Op{Kind: wire.List, Namespace: name.Namespace, Limit: turnLimit})
	case p.turnLeft >= 1:
		return single(name, keyed(wire.Get, name))
	}
	return single(name, p.put(record, name, memory.Lifetime{TTL: day}))
}

// uneven draws i below n with a chance of about 1/(i+1), as Zipf's law has it.
func (p *Process) uneven(n int) int {
	return min(int(math.Pow(float64(n+1), p.rng.Float64()))-1, n-1)
}

func single(name alias, op wire.Op) *Call { return &Call{Owner: name.Owner, Ops: []wire.Op{op}} }

func keyed(kind wire.OpKind, name alias) wire.Op {
	return wire.Op{Kind: kind, Namespace: name.Namespace, Key: name.Key}
}

// A value is a unique tag, a small number to filter on, and the text, which is
// the user's whole value if the record is from the input. Re-keys rename the last two.
const (
	rankField = "rank"
	textField = "text"
	ranks     = 3
)

func (p *Process) put(record Record, name alias, lifetime memory.Lifetime) wire.Op {
	text := record.Value
	if text == nil {
		text = []byte(`"` + strings.Repeat("x", p.world.ValueBytes) + `"`)
	}
	op := keyed(wire.Put, name)
	op.Value = fmt.Appendf(nil, `{"tag":%q, "%s%s":%d,"%s%s":%s}`,
		p.unique(), rankField, name.fields, p.rng.IntN(ranks), textField, name.fields, text)
	if p.Dates {
		op.Value = fmt.Appendf(op.Value[:len(op.Value)-1], `,%q:%q}`, dateField, p.date())
	}
	// A row without an embedding expires in another way, by lapsing.
	if op.Lifetime = lifetime; record.Embedding != nil || p.oneIn(2) {
		op.Embedding = p.embedding(record)
	}
	return op
}

func (p *Process) unique() string {
	p.drawn++
	return fmt.Sprintf("%s/%d", p.Name, p.drawn)
}

func (p *Process) embedding(record Record) memory.Vector {
	if record.Embedding != nil {
		return memory.VectorOf(record.Embedding)
	}
	var floats [4]float32
	for i := range floats {
		floats[i] = p.rng.Float32() - 0.5
	}
	if floats[0] > 0 && !p.Modelless {
		return memory.VectorOf(floats[:]).Of("the workload's")
	}
	return memory.VectorOf(floats[:])
}
