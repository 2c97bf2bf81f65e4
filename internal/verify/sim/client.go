package sim

import (
	"fmt"
	"math"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/verify/workload"
	"github.com/lanternway/lethe/internal/wire"
)

// A client is a process with a session, and that session's Host.
type client struct {
	process
	*session.Session
	world     *world
	name      string
	site      site
	versions  memory.Versions
	stopwatch stopwatch
	alarms    int
	// A client that is adrift cannot reach the control group, and no node notices
	// that its lease has lapsed. Only the shards' fences can stop it.
	adrift bool
}

func (w *world) newClient(kind string, app memory.Version) *client {
	c := &client{
		world: w, name: w.newName(kind), site: site(w.Nodes + w.IntN(clientSites)),
		versions: memory.Versions{App: app, Store: w.clientBinary()}, stopwatch: w.newStopwatch(),
	}
	var seeds []string
	for _, m := range w.machines {
		seeds = append(seeds, m.name)
	}
	c.Session = session.New(session.Config{Seeds: seeds, Process: c.name, Versions: c.versions}, c)
	return c
}

func (w *world) newName(kind string) string {
	w.named++
	return fmt.Sprint(kind, w.named)
}

func (c *client) Elapsed() time.Duration { return c.stopwatch.read(c.world.now) }

func (c *client) Random(b []byte) { c.world.fill(b) }

func (c *client) Send(address string, frame []byte, done func([]byte, error)) {
	var req wire.Request
	switch kind, _, body := wire.Open(frame); {
	case c.adrift && kind == wire.ControlFrame:
		return
	case c.adrift && kind == wire.DataFrame && codec.Decode(body, &req) == nil:
		req.Lease.LastTick = math.MaxUint64
		frame = req.Frame()
	}
	c.world.sendCall(c, c.world.machineAt(address), frame, done)
}

func (c *client) Alarm(after time.Duration) {
	c.alarms++
	alarm := c.alarms
	c.world.after(&c.process, after+10*time.Microsecond, func() {
		if alarm == c.alarms {
			c.Tick()
		}
	})
}

// await starts a call and suspends the current task until it has ended.
func (c *client) await(start func(wake func()) *session.Call) *session.Call {
	w, task := c.world, c.world.current
	call := start(func() { w.wake(task, time.Microsecond) })
	for !call.Poll() {
		w.suspend()
	}
	return call
}

// An app is one instance of the customer's code, at one release. It has a client
// of its own, or shares a gateway's with apps of other releases.
type app struct {
	*workload.Process
	client   *client
	shared   bool
	releases *workload.Releases // as it last heard of them
	workers  int
	retired  bool
	last     bool // it makes the last read
}

// startApp returns an app that makes calls until it is retired.
func (w *world) startApp(version memory.Version, gateway *client) *app {
	a := w.newApp(version, gateway)
	for range pick(w.dice, 1, 1, 2) {
		a.workers++
		w.after(&a.client.process, 0, func() { w.work(a) })
	}
	if w.Dawdlers {
		a.workers++
		w.after(&a.client.process, 0, func() { w.dawdle(a) })
	}
	return a
}

// FirstDatedSeed begins the seeds whose values and filters have dates. They end where the harsh ones begin.
const FirstDatedSeed = 500_000_000

func (w *world) newApp(version memory.Version, gateway *client) *app {
	a := &app{client: gateway, shared: gateway != nil, releases: w.releases}
	if !a.shared {
		a.client = w.newClient("client", version)
	}
	a.Process = w.records.Process(w.newName("app"), version)
	a.Derives, a.Renews, a.Guards = true, true, a.client.versions.Store >= memory.PlainVersion
	a.AsksErases = a.client.versions.Store >= memory.WholeVersion
	a.WideFilters = a.client.versions.Store >= memory.WideFilters
	a.Modelless = a.client.versions.Store < memory.NamedModels
	a.Dates = w.seed >= FirstDatedSeed && w.seed < FirstHarshSeed
	w.tracef(a.Name, "starts at version %d on %s", version, a.client.name)
	return a
}

// work makes calls in bursts, which race each other more than an even flow does.
func (w *world) work(a *app) {
	for !a.retired && !w.fleet.stopped {
		if !w.stormy || w.oneIn(4) {
			a.releases = w.releases
		}
		w.perform(a, a.Next(a.releases, w.time()))
		if w.oneIn(6) {
			w.sleep(w.between(0, w.Think))
		} else {
			w.sleep(w.anyScale(10*time.Microsecond, 50*time.Millisecond))
		}
	}
	a.leave()
}

// dawdle lists whole owners, and hands each reply on in its last valid instant.
// An erase or a raise that is confirmed too soon then overtakes it.
func (w *world) dawdle(a *app) {
	for !a.retired && w.now < w.calmAt {
		call := a.ReadBack(a.releases, w.IntN(w.records.Owners))
		w.performHolding(a, call, wire.MaxValidity, func(reply session.Reply) {
			if left := reply.ValidUntil - a.client.Elapsed() - time.Millisecond; left > 0 {
				w.count(replyDawdled)
				w.sleep(left)
			}
		})
		w.sleep(w.between(0, w.Think))
	}
	a.leave()
}

// leave ends one of the app's workers.
func (a *app) leave() {
	if a.workers--; a.workers == 0 && !a.shared {
		a.client.Close(func() { a.client.dead = true })
	}
}

// perform makes one call and records it.
func (w *world) perform(a *app, call *workload.Call) (served bool) {
	var validity time.Duration
	if w.oneIn(8) {
		validity = w.anyScale(time.Millisecond, time.Second)
	}
	return w.performHolding(a, call, validity, func(session.Reply) {
		if w.stormy && w.oneIn(w.Stall) {
			w.count(replyHeld)
			w.sleep(w.withinStorm(w.anyScale(10*time.Millisecond, 3*time.Second)))
		}
	})
}

// performHolding lets hold keep each reply for a while. Nothing pauses between
// the session's last look at the validity and the recorded end.
func (w *world) performHolding(a *app, call *workload.Call, validity time.Duration, hold func(session.Reply)) (served bool) {
	start, at := w.time(), len(w.history.Calls)
	w.history.Calls = append(w.history.Calls, a.Begin(call, start))
	if a.last {
		call.Ops[0].WithEmbeddings = true // which also shows when each record was renewed
	}
	replies := 0
	w.referTo(call.Ops, call.ID)
	request := &session.Request{Owner: call.Owner, Ops: call.Ops, IdempotencyKey: call.ID, Validity: validity}
	request.Unhurried = at%3 == 0
	request.Decode = func(reply session.Reply) error {
		if replies++; replies == 2 {
			w.count(replyLapsed)
		}
		hold(reply)
		return nil
	}
	if request.Guard = call.Guard(); a.shared {
		request.Version, request.Caller = a.Version, a.Name
	}
	ended := a.client.await(func(wake func()) *session.Call { return a.client.Start(request, wake).As(w.ratedKey) })

	event := &w.history.Calls[at]
	if len(w.lastRead) > 0 && ended.Err() == nil && writes(event) {
		w.fail("%s wrote during the last read, so no backup can be held against that", a.Name)
	}
	if err := ended.Err(); err != nil {
		*event = a.Finish(call, start, w.time(), nil, err)
		w.unconfirmed(err)
		w.checkRate(request, err)
	} else {
		*event = a.FinishResponse(call, start, w.time(), w.withExactEpochs(call.Ops, ended.Reply().Response))
		w.wrote(event, ended.Reply().Place)
		w.acknowledged(call.Ops, ended.Reply().Response)
		w.confirmed(call.Ops, ended.Reply().Response)
		w.checkRepeatsEpoch(call.ID, call.Ops, ended.Reply().Response)
		w.noteShownEpochs(call.Ops, ended.Reply().Response)
		if a.last {
			w.sighted(ended.Reply().Response)
		}
	}
	if version := a.client.versions.Store; version >= w.StoreFloor { // or else it loads a cluster from below the window
		event.StoreVersion = version
	}
	w.traceCall(event, ended.Err())
	return ended.Err() == nil
}
