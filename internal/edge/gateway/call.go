package gateway

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/arrival"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/io/httpserver"
	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/wire"
)

// A call is one request on its way to the cluster.
type call struct {
	headers
	desk      *desk
	exchange  *httpserver.Exchange // nil for a tool's call
	doors     *Doors
	registrar *registrar
	caller    access.Caller
	client    *client.Client // at the caller's version
	owner     string         // empty unless it is about one
	arrived   time.Duration  // on host.Elapsed
	entered   time.Duration  // the gates

	gates                             *gates
	demand                            demand
	forCPU, forRequest, forEmbeddings admit.Ticket
	room                              replyRoom

	packed   []wire.Records   // of its latest read, by operation
	validity *client.Validity // of what the reply holds; nil if nothing in it can lapse
	rechecks []recheck
	misses   int  // rechecks in which its reads could not be repeated
	wrote    bool // it has applied writes as well as read

	part        bool // its erases may take a part of a conversation
	embedded    bool // it holds embeddings that its caller did not send
	onlyRepeat  bool // it has no embeddings, and asks only for its first result
	mayBeResent bool // its caller retries a put without an id
}

func (c *call) options() []client.CallOption {
	return []client.CallOption{c.applyOptions}
}

func (c *call) applyOptions(r *session.Request) {
	r.Validity, r.IdempotencyKey, r.MaxReplyBytes = c.validFor, c.idempotencyKey, c.maxReplyBytes()
	r.ComputedEmbeddings, r.OnlyRepeat, r.Stalls = c.embedded, c.onlyRepeat, c.demand.stalls
	r.Part, r.Unhurried, r.StrandedRoom = c.part, c.unhurried, c.demand.strandedRoom
	client.NotAfter(c.notAfter)(r)
}

// readPacked is applyOptions for a call whose records go into its reply.
func (c *call) readPacked(r *session.Request) {
	c.applyOptions(r)
	r.Packed = &c.packed
}

// records returns what a single read with readPacked has found, if it has ended well.
func (c *call) records(err error) wire.Records {
	if err != nil {
		return wire.Records{}
	}
	return c.packed[0]
}

// enter takes the call through the gates that come before its body is decoded.
func (c *call) enter(ctx context.Context) (err error) {
	c.gates.cpu.stalls.Arrived(c.arrived)
	if c.forCPU, err = c.gates.cpu.enter(ctx, &c.demand); err != nil {
		return err
	}
	cost := c.gates.leanBytes + c.demand.decodedBytes()
	var entered bool
	if c.forRequest, entered = c.gates.requests.EnterIdle(c.demand.class, cost); !entered {
		ctx, cancel := context.WithTimeout(ctx, c.demand.deadline-host.Elapsed())
		defer cancel()
		c.forRequest, err = enter(ctx, c.gates.requests, c.demand.work(c.demand.class, cost))
	}
	c.entered = c.demand.deadline - c.timeLeft()
	return err
}

// ended looks out for a stall.
func (c *call) ended(err error) {
	switch {
	case c.demand.class != admit.Read && c.demand.class != admit.Write:
	case errors.Is(err, memory.Overloaded):
		c.gates.cpu.stalls.Shed(host.Elapsed())
	default:
		c.gates.cpu.stalls.Served(c.entered, host.Elapsed())
	}
}

// timeLeft spares a call that has passed only idle gates a look at the clock.
func (c *call) timeLeft() time.Duration {
	if c.demand.owner == (memory.Hash{}) {
		return c.timeout
	}
	return c.demand.deadline - host.Elapsed()
}

// awaitBulk reports whether a call that has turned out large has got its ticket.
func (c *call) awaitBulk(ctx context.Context, gate *admit.Gate, ticket *admit.Ticket, cost int64, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var err error
	*ticket, err = enter(ctx, gate, c.demand.work(admit.Bulk, cost))
	return err == nil
}

// leave gives back what the call holds while the gateway works on it.
func (c *call) leave() {
	if c.forRequest.Cost() > 0 {
		c.gates.forShards.Add(-1)
	}
	c.forCPU.Leave()
	c.forRequest.Leave()
	c.forEmbeddings.Leave()
}

// post makes a route of a function from a request's body to a reply's.
func post[Body, Reply any](handle func(*call, context.Context, *Body) (Reply, error)) route {
	return route{http.MethodPost: door(decodeBody[Body], handle)}
}

// door is the one way from a request to the cluster.
func door[Body, Reply any](
	decode func(*http.Request, []byte, *Body) error,
	handle func(*call, context.Context, *Body) (Reply, error),
) handler {
	return func(g *gateway, w http.ResponseWriter, r *http.Request) error {
		caller, cluster, err := g.identify(w, r)
		if err != nil {
			return err
		}
		desk := desks.Get().(*desk)
		defer desk.clear()
		buffer := &desk.buffer
		c := &call{desk: desk, doors: &g.Doors, registrar: &g.registrar, gates: g.gates, caller: caller, arrived: host.Elapsed()}
		c.exchange, _ = w.(*httpserver.Exchange)
		defer c.leave()
		if err := g.admit(w, r, c, buffer, (*Body)(nil)); err != nil {
			return err
		}
		body := new(Body)
		if err := decode(r, buffer.Bytes(), body); err != nil {
			return err
		}
		g.gates.cpu.decoded(&c.forCPU, &c.demand)
		// The nodes judge the key again. This is so that what they would refuse takes no lease or embedding.
		needs := g.needsOf(body)
		if refusal := caller.MayRequest(&needs); refusal != nil {
			return refusal
		}
		if len(needs.Ops) > 1 {
			_ = g.doorman.spend(caller, len(needs.Ops)-1, c.arrived) // the next call is refused for it
		}
		if records := recordsOf(body); !c.expectWorst(body, records) {
			c.expect(records)
		}
		ctx, cancel := c.exchange.EndWithin(c.dated(r.Context(), body), c.timeLeft())
		defer cancel()
		if isOldForgetAll(r, body) {
			c.storeVersion = lastUndeclared
		}
		c.client, c.owner = cluster.As(c.version, c.process).OfPackage(c.storeVersion), needs.Owner
		c.part = saysPart(body)
		return g.explainFloor(r, c, g.respond(ctx, w, c, buffer, func() (any, error) {
			reply, err := handle(c, ctx, body)
			c.ended(err)
			return reply, err
		}))
	}
}

// admit receives a request, and refuses it or waits for its turn.
func (g *gateway) admit(w http.ResponseWriter, r *http.Request, c *call, buffer *bytes.Buffer, kind any) (err error) {
	if c.headers, err = g.readHeaders(r); err != nil {
		return err
	}
	if err := httpserver.ReadAll(w, r, buffer, api.MaxBodyBytes); err != nil {
		return err
	}
	if refusal := g.doorman.spend(c.caller, 1, c.arrived); refusal != nil {
		return refusal
	}
	c.demand = demand{tenant: c.caller.Actor().Key, deadline: c.arrived + c.timeout, body: buffer.Bytes(), url: r.URL, templates: g.Templates}
	c.demand.strandedRoom = g.gates.strandedRoom
	if r.Header[api.HeaderTimeout] == nil {
		c.demand.impatient, c.demand.stalls = true, &g.gates.cpu.stalls
	}
	c.demand.glance(kind)
	if err := g.awaitShard(r.Context(), w, c); err != nil {
		return err
	}
	if err := c.enter(r.Context()); err != nil {
		return err
	}
	g.gates.forShards.Add(1)
	if c.exchange != nil {
		c.exchange.Admitted()
	}
	return nil
}

// itemAllowance keeps a LangGraph put, which is known only by its content, well inside
// the minute in which the shard refuses a copy of what it has erased.
const itemAllowance = 20 * time.Second

// dated adds what a request says of its time to what its socket has told.
func (c *call) dated(ctx context.Context, body any) context.Context {
	_, item := body.(*api.PutItem)
	if !item && c.notAfter.IsZero() {
		return ctx
	}
	request, _ := arrival.From(ctx)
	if item && c.idempotencyKey == "" {
		request.Allowance = itemAllowance
	}
	if !c.notAfter.IsZero() {
		request.NotAfter = max(memory.TimeOf(c.notAfter), 1)
	}
	return arrival.With(ctx, request)
}

// explainFloor tells a caller who declared no version, and so may not know that it has one, how to.
func (g *gateway) explainFloor(r *http.Request, c *call, err error) error {
	if explained := c.explainOldPackage(err); explained != nil {
		return explained
	}
	if !errors.Is(err, memory.BelowFloor) || g.Sidecar || r.Header.Get(api.HeaderVersion) != "" {
		return err
	}
	return memory.Errorf(memory.BelowFloor, "%s. This request declared no version: send the header %s, or give the client its `version`",
		refusalOf(err).Message, api.HeaderVersion)
}

// decodeBody does not look at the content type, so that `curl -d` works.
func decodeBody[Body any](_ *http.Request, data []byte, body *Body) error {
	if len(data) == 0 {
		data = []byte("{}")
	}
	if err := api.Decode(data, body); err != nil {
		return err
	}
	return nil
}

const maxLapses = 4

var errLapsed = memory.Errorf(memory.Unavailable, "each reply lapsed before this gateway could send it; ask for fewer memories")

// noContent is the reply that is sent as a 204.
type noContent struct{}

// respond writes a reply only if it is still valid once it has been encoded.
// Otherwise an erase may have been acknowledged meanwhile, and it reads again.
func (g *gateway) respond(ctx context.Context, w http.ResponseWriter, c *call, buffer *bytes.Buffer, handle func() (any, error)) error {
	held, _ := w.(*heldReply)
	defer func() {
		if held == nil || held.call.Load() == nil { // or else the reply has yet to be sent
			c.room.release()
		}
	}()
	for range maxLapses {
		reply, err := g.inRoom(ctx, w, c, handle)
		if err != nil {
			return c.failure(err)
		}
		g.tellRoute(w, c.owner)
		g.date(w)
		if _, empty := reply.(noContent); empty {
			w.WriteHeader(http.StatusNoContent)
			return nil
		}
		c.desk.encode(buffer, reply)
		if c.validity != nil {
			if !g.makeRoom(w, &c.room, buffer.Len(), 0) {
				return c.failure(errNoRoomForReply)
			}
			taken, left := host.Elapsed()-c.arrived, c.validity.Remaining()
			if left <= 0 {
				g.metrics.lapses.Inc()
				c.validFor = client.MaxValidity
				continue
			}
			httpserver.SetField(w, api.HeaderValidFor, strconv.FormatInt(validFor(c.validity.Granted, taken, left).Milliseconds(), 10))
		}
		if c.leave(); held != nil {
			held.call.Store(c)
		} else {
			c.room.awaitClient()
		}
		write := func() { writeJSON(w, http.StatusOK, buffer.Bytes()) }
		if c.exchange != nil && c.validity != nil {
			c.exchange.SendWhile(func() bool { return c.mayShow(ctx) }, write)
		} else {
			write()
		}
		return nil
	}
	return c.failure(errLapsed)
}

// validFor is the validity for a caller that counts from its own send, which
// came before the request's arrival and so before the read's send. That makes
// the grant itself safe to pass on. A slow request would use the grant up, so it
// gets all the time from its arrival to the true end.
func validFor(granted, taken, left time.Duration) time.Duration {
	if taken < granted/2 {
		return min(granted, taken+left)
	}
	return taken + left
}

// failure keeps a batch that has been applied from being reported as refused
// when it is only the second go at its reads that failed.
func (c *call) failure(err error) error {
	if c.wrote {
		return memory.Errorf(memory.OutcomeUnknown, "the batch's writes were applied, but its reads lapsed and could not be repeated: %v", err)
	}
	return err
}
