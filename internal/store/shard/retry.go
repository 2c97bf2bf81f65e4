package shard

import (
	"fmt"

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

func (w window) outdated(now memory.Time) bool {
	if w >= firstReadWindow {
		return w+1 < readWindowOf(now)
	}
	return w != 0 && w+1 < windowOf(now)
}

// windows are those that hold outcomes, the older first. Zero is none.
type windows [2]window

func (ws *windows) outdated(now memory.Time) bool { return ws[0].outdated(now) || ws[1].outdated(now) }

func (ws *windows) forget(b kv.Batch, r wire.Range, now memory.Time) {
	for i, w := range ws {
		if w.outdated(now) {
			b.DeleteSpan(layout.Requests(uint64(w), r))
			ws[i] = 0
		}
	}
}

// find returns the stored memo of a request, or nil.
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

func (ws *windows) spans(r wire.Range) (spans []kv.Span) {
	for _, w := range ws {
		if w != 0 {
			spans = append(spans, layout.Requests(uint64(w), r))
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
	// All attempts with a random id share their not-after time, so one that is
	// later than any so far is the first. That saves most writes a lookup.
	if req.Fingerprint == 0 && req.NotAfter > st.latestNotAfter {
		return nil, nil
	}
	stored := st.work.Windows.find(st.batch, place, req.ID, st.time)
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
	if copy(id[:], op.Key); r.work.Windows.find(r.reader, op.Row.Place, id, r.time) != nil {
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
	if req.Fingerprint == 0 {
		st.latestNotAfter = max(st.latestNotAfter, req.NotAfter)
	}
	m := memo{req.Fingerprint, *response}
	if response.Err != nil && response.Err.Code == memory.NameRetired {
		m.response.Err = memory.Errorf(memory.NameRetired, "a migration has retired the name; read it to learn the current one")
	}
	c := codec.Encoder(make([]byte, 0, 96))
	m.Code(&c)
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
