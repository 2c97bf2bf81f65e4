package session

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A Request is an atomic list of operations on one owner's records.
type Request struct {
	Owner string
	Ops   []wire.Op
	Place memory.Hash // of ListOwners: where the page begins

	// Version is the app version of the Caller that the request is made for. Zero
	// is the process's own, whose lease is then kept until Close.
	Version memory.Version
	Caller  string
	// StoreVersion is that of the Caller's package, if it is older than this process. Otherwise it is zero.
	StoreVersion memory.Version

	// Part lets an erase take a part of a conversation. The Go client judges that, so it is not sent.
	Part bool

	// Packed, if set, gets each operation's records in place of the Go client's results. They are valid only if those are.
	Packed *[]wire.Records

	Validity       time.Duration // zero: short, unless replies have been slow
	IdempotencyKey string
	Unhurried      bool        // as in wire.Head
	NotAfter       memory.Time // zero: wire.DefaultNotAfter from the first Poll
	// ComputedEmbeddings leaves embeddings out of what a repeat must have in common with the first.
	ComputedEmbeddings bool
	// OnlyRepeat asks for the first result under the IdempotencyKey, and applies nothing. Without one it gets wire.TooLate.
	OnlyRepeat bool

	// Decode, if set, turns a reply into the caller's own types, so that the
	// validity is checked after that work. It runs again if the reply has lapsed.
	Decode func(Reply) error

	// HeldBack, if set, gets that of the response to an erase.
	HeldBack *time.Duration

	MaxReplyBytes int // of a request that only reads; 0 for no limit
	// TakesReply, if set, reports on any goroutine whether its sender has room for a frame. If not, the call
	// ends with wire.ReplyTooLarge, though its writes have applied.
	TakesReply func(bytes int) bool

	// Joined marks the reads of several callers. A node's refusal may be due to just one, so it ends them with ErrGoAlone.
	Joined bool

	Guard *wire.Guard // of its puts, or nil

	Stalls *admit.Stalls // as in admit.Work, for a caller who has not told how long it waits

	// StrandedRoom, if set, is how many calls may wait for silent shards, where each holds something scarce of its caller's.
	StrandedRoom int64
}

// A Reply is a response that may be handed on. It has no Err, and one Result for
// each Op, with Records in place of Ranked.
type Reply struct {
	*wire.Response
	ValidUntil time.Duration // on Host.Elapsed; the end of time if the request only writes
}

// scanFactor is how many times longer than others a read that scans may take.
const scanFactor = 6

// overloadPatience is how long a read keeps trying a node that says it is overloaded. It counts from the first
// refusal, since a slow read may only have met the reply to an earlier attempt of its own.
const overloadPatience = 250 * time.Millisecond

const longestOverloadRest = 2 * time.Second

// ErrGoAlone tells the callers of a Joined request to send their own.
var ErrGoAlone = memory.Errorf(memory.Conflict, "a node has refused reads that were sent together")

var errMismatch = errors.New("the response does not fit the request")

// A dataJob is a Request under way.
type dataJob struct {
	Request
	call    Call
	attempt wire.Request
	ranking *ranking // while the content of a slow scan is being fetched
	detour  *detour
	scans   bool
	renames int // of owners, that it has inquired about
	relay   relay
	debt    debt

	overloadedUntil time.Duration // when its patience ends; zero before the first such refusal

	// Room for what most calls need: one attempt at one operation.
	flight   [1]flight
	tried    [1]string
	arrival  [1]arrival
	response wire.Response
	results  []wire.Result
	coder    codec.Coder // it would escape from the stack
}

// Start returns the call for a request. Nothing is sent before its first Poll.
// The operations must not change until it has ended.
func (s *Session) Start(r *Request, wake func()) *Call {
	j := s.newJob(wake)
	j.Request, j.attempt.Owner, j.attempt.Ops, j.attempt.MaxReplyBytes = *r, r.Owner, r.Ops, r.MaxReplyBytes
	c := &j.call
	c.flights, c.tried, c.arrivals = j.flight[:0], j.tried[:0], j.arrival[:0]
	c.writes = j.attempt.Writes()
	c.keyed = c.writes && r.IdempotencyKey != ""
	c.demand = demandOf(r.Ops)
	if j.scans = c.demand.kind == lengthy && slices.ContainsFunc(r.Ops, scans); j.scans {
		c.budget, c.resend = scanFactor*c.budget, scanFactor*c.resend
	}
	if err := checkSize(r); err != nil {
		c.end(err)
	}
	return c
}

// TakesReply returns that of the call's Request, or nil.
func (c *Call) TakesReply() func(bytes int) bool {
	if j, data := c.job.(*dataJob); data {
		return j.TakesReply
	}
	return nil
}

// scans reports whether the operation may have to look at all of an owner's rows.
func scans(op wire.Op) bool {
	return op.Kind == wire.Search || op.Kind == wire.ListNamespaces || op.Kind == wire.ListRevisions || op.Kind == wire.List && (len(op.Filter) > 0 || op.Order != nil || op.Offset > 0)
}

// checkSize refuses what a node could not even read, and a value past its limit, which is slow enough
// to send that a second attempt would leave its refusal in doubt. All else is the node's to judge.
func checkSize(r *Request) *memory.Error {
	size := len(r.Owner)
	for i := range r.Ops {
		op := &r.Ops[i]
		size += len(op.Key) + len(op.Value) + len(op.Embedding) + len(op.Query) + len(op.Filter) + len(op.Cursor)
		if op.Ranking != nil {
			for _, field := range op.Ranking.Fields {
				size += len(field)
			}
		}
		if op.Kind == wire.Put && len(op.Value) > memory.MaxValueBytes {
			return wire.InOp(memory.CheckJSON("value", op.Value), i, len(r.Ops))
		}
		if err := cmp.Or(op.Namespace.Check(), op.Prefix.Check(), op.Suffix.Check()); err != nil {
			return wire.InOp(err, i, len(r.Ops))
		}
	}
	if size > wire.MaxRequestBytes && r.ComputedEmbeddings { // the LangGraph stores know these words
		return memory.Errorf(memory.TooLarge, "the request has over %d bytes with its computed embeddings; the limit is %d, so send less at a time", size, wire.MaxRequestBytes)
	}
	if size > wire.MaxRequestBytes {
		return memory.Errorf(memory.TooLarge, "the request has over %d bytes; the limit is %d, and %d for one value", size, wire.MaxRequestBytes, memory.MaxValueBytes)
	}
	if r.Validity < 0 {
		return memory.Errorf(memory.InvalidRequest, "the validity must be positive")
	}
	return cmp.Or(wire.CheckOpCount(len(r.Ops)), wire.CheckItems(r.Ops, r.Guard))
}

func (j *dataJob) route(c *Call) *group {
	if c.counted.Cost() == 0 && !c.stranded && !j.count(c) {
		return nil
	}
	routes := c.mappedRoutes()
	if routes == nil {
		return nil
	}
	token, ok := c.session.token(c, &j.Request)
	if !ok {
		return nil
	}
	place := j.place(routes)
	if place != c.place && c.inDoubt() {
		return j.followRename(c, routes, place)
	}
	shard := j.detour.around(routes.shardOf(place), place)
	c.place, j.attempt.Lease, j.attempt.Cluster, j.attempt.Shard = place, token, routes.cluster, shard.id
	if !c.writes && j.attempt.Renews() {
		var inTime bool
		if j.attempt.NotAfter, inTime = j.relay.renewBy(c); !inTime {
			c.fail(errLateRenewal)
			return nil
		}
	}
	if c.attempts == 0 {
		if !j.fitFloor(c) {
			return nil
		}
		j.attempt.Validity = j.firstValidity(c)
		if c.writes {
			j.identify(c, routes.Hasher)
		} else if j.attempt.Renews() {
			j.identifyRead(c, routes.Hasher)
		}
	}
	if j.inquire(c, routes) {
		return c.job.route(c)
	}
	return shard
}

func (j *dataJob) place(routes *routes) memory.Hash {
	switch op := &j.Ops[0]; op.Kind {
	case wire.ListOwners:
		return j.Place
	case wire.Locate, wire.GetPurge, wire.GetTraces:
		return op.Row.Place
	default:
		return routes.placeOf(j.Owner)
	}
}

// identify gives a write the id and not-after time that all its attempts share.
func (j *dataJob) identify(c *Call, hasher memory.Hasher) {
	if j.OnlyRepeat {
		j.NotAfter = 1 // a shard looks for the id before it looks at the time
	}
	j.attempt.NotAfter, j.attempt.Guard = cmp.Or(j.NotAfter, j.relay.notAfter(c)), j.Guard
	if c.keyed {
		if ops := j.identifyByKey(hasher); c.session.StoreFloor() >= memory.FingerprintedModels {
			j.fingerprintModels(hasher, ops)
		}
	} else {
		c.session.host.Random(j.attempt.ID[:])
	}
}

// IDOfKey returns the id of the request with an idempotency key.
func IDOfKey(hasher memory.Hasher, key string) memory.Hash { return hasher.Text("idempotency:" + key) }

// identifyByKey returns the hash of the operations.
func (j *dataJob) identifyByKey(hasher memory.Hasher) memory.Hash {
	j.attempt.ID = IDOfKey(hasher, j.IdempotencyKey)
	ops := append(make([]byte, 0, j.attempt.Size()), "ops:"...)
	for _, op := range j.Ops {
		op.Embedding = op.Embedding.Floats() // see fingerprintModels
		if j.ComputedEmbeddings {
			op.Embedding = nil
		}
		if op.Line != nil { // a first attempt at store floor 4 had no File
			op.Line = op.Line.WithoutFile()
		}
		if op.Closes() { // a first attempt by store version 6 could not say so; the shard tells it from a clearing
			op.Key = ""
		}
		ops = codec.Append(ops, &op)
	}
	digest := hasher.Text(string(ops))
	j.attempt.Fingerprint = wire.Fingerprint(digest)
	return digest
}

// fingerprintModels takes in the models of the caller's own embeddings.
func (j *dataJob) fingerprintModels(hasher memory.Hasher, ops memory.Hash) {
	var models []byte
	for i := range j.Ops {
		if embedding := j.Ops[i].Embedding; embedding != nil && !j.ComputedEmbeddings {
			models = strconv.AppendQuote(models, embedding.Model())
		}
	}
	if models != nil {
		j.attempt.Fingerprint = wire.FingerprintWithModels(ops, hasher.Text("models:"+string(ops[:])+string(models)))
	}
}

func (j *dataJob) appendFrame(buf []byte, c *Call) []byte {
	if l := c.seat.lane; c.demand.kind == shortRead && j.Validity == 0 && l != nil && l.Limit() < laneLimit { // it is congested
		j.attempt.Validity = max(j.attempt.Validity, min(2*l.lastTook(c.now), wire.MaxValidity))
	}
	if c.demand.kind == shortRead && j.Validity == 0 {
		j.attempt.Validity = max(j.attempt.Validity, c.lateValidity())
	}
	j.attempt.Timeout = c.timeLeft()
	j.attempt.Unhurried = j.Unhurried && c.writes
	j.attempt.Patient = c.failover.patient
	return j.attempt.AppendFrame(buf, &j.coder)
}

// errLateRepeat is for a caller that has set no not-after time, and so counts on its renewals.
var errLateRepeat = memory.Errorf(memory.OutcomeUnknown, "the batch's writes were applied, but too long ago to renew what it reads; repeat it")

func (j *dataJob) receive(c *Call, f flight, reply []byte) error {
	response := &j.response
	if f.attempt == 1 {
		j.results = slices.Grow(j.results, len(j.Ops))
		response.Results = j.results
	} else {
		response = new(wire.Response) // a ranking may hold on to the first
	}
	j.coder = codec.Decoder(reply)
	response.Code(&j.coder)
	if err := j.coder.Finish(); err != nil {
		return err
	}
	c.session.clock.observe(response.Now, f.sent, c.now)
	if f.address == c.seat.address {
		c.gauge(response, c.now-f.sent)
	}
	switch j.account(c, f, response.Err); {
	case response.Err != nil:
		if j.refused(c, f, response); c.done {
			c.noteAnswer(f.group)
		}
		return nil
	case len(response.Results) != len(j.Ops):
		return errMismatch
	case c.writes && j.NotAfter == 0 && response.Now > j.attempt.NotAfter && j.attempt.Renews():
		c.end(errLateRepeat)
		return nil
	}
	if c.demand.kind == shortRead {
		c.gaugeIntake(f, response.Waited)
	}
	if slices.ContainsFunc(c.flights, func(other flight) bool { return other.address != f.address }) {
		c.session.suspectMap(unreachableMapGap) // it names all the nodes that have gone silent
	}
	if f.group.answeredBy(f.address); f.group.pulse != nil {
		f.group.pulse.served.note(c.now)
		c.noteAnswer(f.group)
	}
	if j.attempt.Reads() && j.Ops[0].Kind != wire.GetPurge { // a receipt holds nothing that can lapse
		c.allowSequel()
		return j.receiveContent(c, f, response)
	}
	if j.HeldBack != nil {
		*j.HeldBack = response.HeldBack
	}
	written := Reply{response, never}
	if err := j.decode(written); err != nil {
		return err
	}
	c.succeed(written)
	return nil
}

func (j *dataJob) refused(c *Call, f flight, response *wire.Response) {
	if response.Err.Code == memory.Overloaded {
		j.overloadedUntil = cmp.Or(j.overloadedUntil, c.now+overloadPatience)
	}
	switch err := response.Err; {
	case j.changesID(c, response):
	case j.Joined && err.Code == memory.Unavailable:
		c.end(ErrGoAlone)
	case response.Settled, err.Code == memory.ExpiryRequired: // no other attempt can fare better
		c.end(err)
	case response.SplitChild != 0 && response.SplitChild != j.attempt.Shard:
		j.followSplit(c, f, response.SplitChild)
	case err.Code == memory.Overloaded && j.yields(c, err):
		c.fail(err)
	case err.Code == wire.PastNeeded:
		j.askPast(c, f, err)
	case err.Code == wire.Unconfirmed:
		c.end(memory.Errorf(memory.OutcomeUnknown, "%s", err.Message))
	case err.Code == wire.TooLate && j.OnlyRepeat:
		c.end(err)
	case err.Code == wire.TooLate && j.NotAfter != 0:
		c.fail(memory.Errorf(memory.Conflict, "its not-after time, %s, has passed", j.NotAfter))
	case err.Code == wire.TooLate:
		c.fail(memory.Errorf(memory.Unavailable, "it did not reach the log within %s of its arrival; try again", wire.DefaultNotAfter))
	default:
		if err.Code == wire.LeaseLapsed {
			c.session.doubtLease(j.attempt.Lease)
		}
		if c.refused(f, err, response.Leader); err.Code == memory.Overloaded {
			// A budget hardly holds back one of thousands of processes, so the wait also grows with each refusal.
			c.next = max(c.next, c.now+min((c.now-j.overloadedUntil)/2, c.budget/2, longestOverloadRest))
		}
	}
}

func (j *dataJob) decode(reply Reply) error {
	if j.Decode == nil {
		return nil
	}
	return j.Decode(reply)
}

func (c *Call) succeed(reply Reply) {
	c.reply = reply
	c.end(nil)
}
