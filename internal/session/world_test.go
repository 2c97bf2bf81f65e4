package session

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	ms          = time.Millisecond
	leasePeriod = 6 * time.Second
)

// genesis is the cluster's time when a world's Elapsed is zero.
var genesis = memory.TimeOf(time.Date(2031, 5, 1, 0, 0, 0, 0, time.UTC))

// A world is a Host with a scripted cluster behind it, in virtual time. It has
// nodes n1 to n3 and one shard, and ticks the session only when an Alarm asks.
type world struct {
	*testing.T
	session *Session
	now     time.Duration
	events  []event
	alarm   time.Duration
	random  *rand.ChaCha8

	shardMap *wire.Map
	down     map[string]outcome // what every frame to an address meets
	data     func(a attempt) outcome
	control  func(address string, call *wire.Call) *outcome // nil: as a healthy group would

	attempts     []attempt
	calls        []wire.Call
	mapFetches   []wire.MapRequest
	lastLease    wire.LeaseID
	grantedFloor memory.Version
}

type event struct {
	at time.Duration
	do func()
}

type attempt struct {
	wire.Request
	address string
	at      time.Duration
}

// An outcome is what comes of a frame. The zero outcome is silence.
type outcome struct {
	after time.Duration
	reply any // a *wire.Response, bytes, an error, or a JSON message
}

var (
	silence     = outcome{}
	refusedDial = outcome{reply: fmt.Errorf("%w: connection refused", wire.ErrNotSent)}
	brokenConn  = outcome{reply: errors.New("connection reset")}
)

func refusal(code memory.Code) outcome {
	return outcome{reply: wire.Refusal(memory.Errorf(code, "scripted"))}
}

func settled(code memory.Code) outcome {
	return outcome{reply: &wire.Response{Err: memory.Errorf(code, "scripted"), Settled: true}}
}

func redirect(leader wire.NodeID) outcome {
	return outcome{reply: &wire.Response{Err: memory.Errorf(wire.NotLeader, "scripted"), Leader: leader}}
}

func controlRefusal(code memory.Code) *outcome {
	return &outcome{reply: wire.Reply{Err: memory.Errorf(code, "scripted")}}
}

// serve answers as a healthy leader would, with one record of this value for each read.
func serve(a attempt, value string) outcome {
	results := make([]wire.Result, len(a.Ops))
	for i, op := range a.Ops {
		if op.Kind.Writes() {
			results[i].Revision = 7
		} else {
			results[i].Records.Add(&memory.Record{Value: []byte(value)})
		}
	}
	return answer(a, results...)
}

func answer(a attempt, results ...wire.Result) outcome {
	return outcome{reply: &wire.Response{Validity: a.Validity, Settled: a.Writes(), Results: results}}
}

func (o outcome) delayed(d time.Duration) outcome { return outcome{d, o.reply} }

func newWorld(t *testing.T) *world {
	w := &world{T: t, now: time.Hour, alarm: never, random: rand.NewChaCha8([32]byte{}), down: map[string]outcome{}}
	w.shardMap = &wire.Map{
		Version: 1,
		Hasher:  memory.Hasher{Key: memory.Hash{1}},
		Control: []wire.NodeID{1, 2, 3},
		Members: []wire.Member{{ID: 1, Address: "n1", Changed: 1}, {ID: 2, Address: "n2", Changed: 1}, {ID: 3, Address: "n3", Changed: 1}},
		Shards:  []wire.Shard{{ID: 1, Range: wire.Everywhere, Replicas: []wire.NodeID{1, 2, 3}, Changed: 1}},
	}
	w.data = func(a attempt) outcome { return serve(a, "fresh") }
	w.control = func(string, *wire.Call) *outcome { return nil }
	w.session = New(Config{Seeds: []string{"n1", "n2"}, Process: "test", Versions: memory.Versions{App: 3, Store: 1}}, w)
	return w
}

// script has the next attempts meet these outcomes, and all later ones the last.
func (w *world) script(outcomes ...outcome) {
	w.data = func(a attempt) outcome {
		next := outcomes[0]
		if len(outcomes) > 1 {
			outcomes = outcomes[1:]
		}
		if next == served {
			return serve(a, "fresh")
		}
		return next
	}
}

// served stands in a script for a healthy leader's answer.
var served = outcome{reply: "served"}

func (w *world) Elapsed() time.Duration    { return w.now }
func (w *world) Random(b []byte)           { _, _ = w.random.Read(b) }
func (w *world) Alarm(after time.Duration) { w.alarm = w.now + after }

func (w *world) Send(address string, frame []byte, done func([]byte, error)) {
	o := w.handle(address, frame)
	var reply []byte
	var err error
	switch message := o.reply.(type) {
	case nil:
		return
	case error:
		err = message
	case []byte:
		reply = message
	case *wire.Response:
		reply = codec.Append(nil, message)
	default:
		reply = wire.JSON(message)
	}
	w.after(cmp.Or(o.after, ms), func() { done(reply, err) })
}

func (w *world) handle(address string, frame []byte) outcome {
	failure, down := w.down[address]
	_, frame = wire.Unkeyed(frame)
	switch kind, head, body := wire.Open(frame); {
	case kind == wire.DataFrame:
		a := attempt{address: address, at: w.now}
		a.Head = head
		w.must(codec.Decode(body, &a.Request))
		if w.attempts = append(w.attempts, a); !down {
			return w.data(a)
		}
	case down:
	case kind == wire.MapFrame:
		var request wire.MapRequest
		w.must(json.Unmarshal(body, &request))
		w.mapFetches = append(w.mapFetches, request)
		return outcome{reply: wire.MapReply{Delta: w.shardMap.Since(request.Since), Now: genesis.Add(w.now)}}
	case kind == wire.ControlFrame:
		var call wire.Call
		w.must(json.Unmarshal(body, &call))
		w.calls = append(w.calls, call)
		return *cmp.Or(w.control(address, &call), w.healthyControl(&call))
	case kind == wire.NodeFrame:
		return outcome{reply: wire.NodeReply{Node: 9}}
	}
	return failure
}

func (w *world) healthyControl(call *wire.Call) *outcome {
	if call.Verb != wire.GrantLease && call.Verb != wire.RenewLease {
		return &outcome{reply: wire.Reply{Status: &wire.Status{}}}
	}
	token := wire.Token{ID: call.Lease.ID, Versions: call.Lease.Versions, LastTick: wire.Tick((w.now + leasePeriod) / wire.TickPeriod)}
	if token.ID == 0 {
		w.lastLease++
		token.ID = w.lastLease
	}
	return &outcome{reply: wire.Reply{Lease: &wire.Grant{Token: token, Ticks: wire.Tick(leasePeriod / wire.TickPeriod), StoreFloor: w.grantedFloor}}}
}

func (w *world) after(d time.Duration, do func()) {
	w.events = append(w.events, event{w.now + d, do})
	slices.SortStableFunc(w.events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
}

// runUntil runs the world until the condition holds, for at most the given time.
func (w *world) runUntil(limit time.Duration, condition func() bool) bool {
	for end := w.now + limit; !condition(); {
		switch {
		case len(w.events) > 0 && w.events[0].at <= min(end, w.alarm):
			next := w.events[0]
			w.events, w.now = w.events[1:], max(w.now, next.at)
			next.do()
		case w.alarm <= end:
			w.now, w.alarm = max(w.now, w.alarm), never
			w.session.Tick()
		default:
			w.now = max(w.now, end)
			return false
		}
	}
	return true
}

func (w *world) runFor(d time.Duration) { w.runUntil(d, func() bool { return false }) }

// begin starts a call, which is polled whenever it is woken.
func (w *world) begin(start func(wake func()) *Call) *Call {
	var c *Call
	poll := func() { w.after(0, func() { c.Poll() }) }
	c = start(poll)
	poll()
	return c
}

func (w *world) start(r Request) *Call {
	return w.begin(func(wake func()) *Call { return w.session.Start(&r, wake) })
}

func (w *world) finish(c *Call) *Call {
	w.Helper()
	if !w.runUntil(time.Hour, func() bool { return c.done }) {
		w.Fatal("the call never ended")
	}
	return c
}

// expect runs a request, and checks its code, which is "" for success.
func (w *world) expect(r Request, want memory.Code) *Call {
	w.Helper()
	return w.ends(w.start(r), want)
}

func (w *world) ends(c *Call, want memory.Code) *Call {
	w.Helper()
	if err := w.finish(c).Err(); err == nil && want != "" || err != nil && err.Code != want {
		w.Fatalf("the call ended with %v, want %q", err, want)
	}
	return c
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) last() attempt { return w.attempts[len(w.attempts)-1] }

func (w *world) callsOf(verb wire.Verb) []wire.Call {
	return slices.DeleteFunc(slices.Clone(w.calls), func(c wire.Call) bool { return c.Verb != verb })
}

func (w *world) addresses() (addresses []string) {
	for _, a := range w.attempts {
		addresses = append(addresses, a.address)
	}
	return addresses
}

func equal[T comparable](w *world, what string, got, want T) {
	w.Helper()
	if got != want {
		w.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func request(kinds ...wire.OpKind) Request {
	r := Request{Owner: "ada"}
	for _, kind := range kinds {
		r.Ops = append(r.Ops, wire.Op{Kind: kind, Key: "k", Limit: 5})
	}
	return r
}

func valueOf(c *Call) (value string) {
	_ = c.Reply().Results[0].Records.Each(func(r memory.Record) { value += string(r.Value) })
	return value
}
