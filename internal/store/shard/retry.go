package shard

import (
	"fmt"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard/rules"
	"github.com/lanternway/lethe/internal/wire"
)

// The outcome of a write is remembered under the window of logged time in which
// it applied, and kept through the next window. That is longer than any attempt
// can be accepted, and lets a whole window be deleted at once.
const (
	notAfterSlack = rules.NotAfterSlack
	windowLength  = wire.MaxNotAfter + 2*notAfterSlack
)

// A window counts windowLengths, from 1. Those of reads are shorter, and count from firstReadWindow.
type window uint64

const firstReadWindow window = 1 << 40

func readWindowOf(t memory.Time) window {
	return firstReadWindow + window(t)/window(wire.ReadRemembered.Microseconds())
}

func windowOf(t memory.Time) window { return 1 + window(t)/window(windowLength.Microseconds()) }

func (w window) key(place, id memory.Hash) []byte { return layout.Request(uint64(w), place, id) }

func (w window) outdated(now memory.Time) bool { return w != 0 && now >= w.outdatedAt() }

// outdatedAt is the end of the window that follows it.
func (w window) outdatedAt() memory.Time {
	switch {
	case w == 0:
		return memory.LastTime
	case w >= firstReadWindow:
		return memory.Time(w-firstReadWindow+2) * memory.Time(wire.ReadRemembered.Microseconds())
	}
	return memory.Time(w+1) * memory.Time(windowLength.Microseconds())
}

// windows are those that hold outcomes, the older first. Zero is none.
type windows [2]window

func (ws *windows) outdatedAt() memory.Time { return min(ws[0].outdatedAt(), ws[1].outdatedAt()) }

func (ws *windows) forget(b kv.Batch, r wire.Range, now memory.Time) {
	for i, w := range ws {
		if w.outdated(now) {
			b.DeleteSpan(layout.Requests(uint64(w), r))
			if w < firstReadWindow {
				b.DeleteSpan(layout.DatedRequests(uint64(w), r))
			}
			ws[i] = 0
		}
	}
}

// All attempts with a random id share their not-after time. From store version 5 on that is a part
// of its key, unless it lies further ahead than this. Package outcomes says why that is cheap.
const datedWithin = time.Minute

// findRequest returns the stored memo of a request, or nil. Its date is zero unless its id is random.
// The room, which may be nil, is for its key.
func (s *State) findRequest(r kv.Reader, room []byte, ws *windows, place, id memory.Hash, date, now memory.Time) []byte {
	if date != 0 && s.StoreFence() >= memory.PlainVersion {
		for _, w := range ws {
			if w.outdated(now) || w < windowOf(max(date.Add(-datedWithin), 0)) || w > windowOf(date) {
				continue
			}
			if stored := r.Get(append(room, layout.DatedRequest(uint64(w), place, id, date)...)); stored != nil {
				return stored
			}
		}
	}
	if date > s.latestNotAfter {
		return nil
	}
	return ws.find(r, place, id, now)
}

// find returns what is stored under an id without a date, or nil.
func (ws *windows) find(r kv.Reader, place, id memory.Hash, now memory.Time) []byte {
	for _, w := range ws {
		if w == 0 || w.outdated(now) {
			continue
		}
		if stored := r.Get(w.key(place, id)); stored != nil {
			return stored
		}
	}
	return nil
}

func (ws *windows) spans(r wire.Range, of func(window uint64, r wire.Range) kv.Span) (spans []kv.Span) {
	for _, w := range ws {
		if w != 0 {
			spans = append(spans, of(uint64(w), r))
		}
	}
	return spans
}

// A memo is a remembered outcome. It holds no name and no content. It does hold a refusal's
// words, so changing those takes a new store version.
type memo struct {
	fingerprint uint64
	response    wire.Response
}

// Code is the binary form.
func (m *memo) Code(c *codec.Coder) {
	codec.Uint(c, &m.fingerprint)
	m.response.Code(c)
}

// recall returns the remembered outcome of a request, or nil.
func (st *step) recall(place memory.Hash, req *wire.Request) (*memo, error) {
	stored := st.findRequest(st.batch, st.scratch.key[:0], &st.work.Windows, place, req.ID, req.Date(), st.time)
	if stored == nil {
		return nil, nil
	}
	m := new(memo)
	if err := codec.Decode(stored, m); err != nil {
		return nil, fmt.Errorf("the outcome of request %s: %w", req.ID, err)
	}
	return m, nil
}

// reportRemembered answers a Recall.
func (r *reading) reportRemembered(op *wire.Op, result *wire.Result) {
	if r.rules.LeftForGood(r.req.Owner, op.Row.Place, r.present) {
		return
	}
	var id memory.Hash
	if copy(id[:], op.Key); r.findRequest(r.reader, nil, &r.work.Windows, op.Row.Place, id, memory.Time(op.Row.Revision), r.time) != nil {
		result.Revision = 1
	}
}

// checkFormerPlaces refuses a request that is remembered where the owner's name led
// before a migration. The session asks about the places of other shards.
func (st *step) checkFormerPlaces(req *wire.Request) (Outcome, error) {
	if !st.strict() {
		return Outcome{}, nil
	}
	for _, place := range st.rules.FormerPlaces(req.Owner) {
		if st.rules.Range.Contains(place) && (st.rules.AsksFormerHolders() || !st.rules.LeftForGood(req.Owner, place, st.time)) {
			if m, err := st.recall(place, req); err != nil || m != nil {
				return inDoubt(wire.UsedBeforeRename), err
			}
		}
	}
	return Outcome{}, nil
}

// inDoubt ends a call whose first attempt cannot be answered for.
func inDoubt(why string) Outcome {
	return Outcome{Response: &wire.Response{Err: memory.Errorf(memory.OutcomeUnknown, "%s", why), Settled: true}}
}

// open makes the present window the newer of the two.
func (st *step) open(ws *windows, now window) window {
	if ws[1] != now {
		ws.forget(st.batch, st.rules.Range, st.time)
		*ws = windows{ws[1], now}
	}
	return now
}

func (st *step) remember(req *wire.Request, response *wire.Response) {
	now := st.open(&st.work.Windows, windowOf(st.time))
	m := memo{req.Fingerprint, *response}
	if response.Err != nil && response.Err.Code == memory.NameRetired {
		m.response.Err = memory.Errorf(memory.NameRetired, "a migration has retired the name; read it to learn the current one")
	}
	c := codec.Encoder(st.scratch.value[:0])
	m.Code(&c)
	date := req.Date()
	if date >= st.time && date <= st.time.Add(datedWithin) && st.StoreFence() >= memory.PlainVersion {
		st.batch.Remember(st.rules.Range, st.scratch.briefly(layout.DatedRequest(uint64(now), response.Place, req.ID, date)), c.Buffer())
		return
	}
	st.latestNotAfter = max(st.latestNotAfter, date)
	st.batch.Set(now.key(response.Place, req.ID), c.Buffer())
}

// checkNotAfter refuses a new request that comes too late, or that could come
// again after its outcome has been forgotten.
func checkNotAfter(req *wire.Request, now memory.Time) *memory.Error {
	switch {
	case now > req.NotAfter:
		return memory.Errorf(wire.TooLate, "the write reached the log after its not-after time, %s", req.NotAfter)
	case req.NotAfter > now.Add(wire.MaxNotAfter+notAfterSlack):
		return memory.Errorf(memory.InvalidRequest, "the not-after time may be at most %s ahead", wire.MaxNotAfter)
	}
	return nil
}
