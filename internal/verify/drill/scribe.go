package drill

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/check"
)

// A scribe is the only writer of an owner, and makes one call at a time. So there is
// exactly one right state for each number of its calls that a restore brings back.
type scribe struct {
	owner string
	calls []batch
}

// A batch is a scribe's call. Only its last can be unanswered, and then ends Never.
type batch struct {
	start, end check.Time
	erased     string // a key, or empty
	puts       records
}

type records map[string]record

type record struct {
	value    string
	revision uint64 // zero if its put was not answered
	deadline int64
}

const scribeKeys, scribeRest = 12, 20 * time.Millisecond

// write goes on until a call fails.
func (s *scribe) write(ctx context.Context, c *client.Client, clock clock, rng *rand.Rand) {
	deadline := time.Now().Add(2 * time.Hour).Truncate(time.Microsecond)
	for host.Sleep(ctx, scribeRest) == nil {
		b, keys := batch{end: check.Never, puts: records{}}, rng.Perm(scribeKeys)
		var ops []client.Operation
		if rng.IntN(40) == 0 {
			b.erased = fmt.Sprint(keys[scribeKeys-1])
			ops = append(ops, client.EraseKeyRequest{Key: b.erased})
		}
		if rng.IntN(100) == 0 { // it never extends one, since nothing waits for the evidence of that
			deadline = deadline.Add(-time.Second)
		}
		for _, key := range keys[:1+rng.IntN(3)] {
			put := client.PutRequest{Key: fmt.Sprint(key), Value: fmt.Append(nil, len(s.calls)), Lifetime: client.Lifetime{ExpiresAt: deadline}}
			ops, b.puts[put.Key] = append(ops, put), record{value: string(put.Value), deadline: deadline.UnixMicro()}
		}
		b.start = clock.now()
		s.calls = append(s.calls, b)
		reply, err := c.Batch(ctx, s.owner, ops)
		if err != nil {
			return
		}
		s.calls[len(s.calls)-1].end = clock.now()
		for i, op := range ops {
			if put, ok := op.(client.PutRequest); ok {
				b.puts[put.Key] = record{string(put.Value), reply.Results[i].Write.Revision, deadline.UnixMicro()}
			}
		}
	}
}

// A holding is all that an owner has.
type holding struct {
	records
	epoch uint64
}

func (s *scribe) read(ctx context.Context, c *client.Client) (h holding, _ error) {
	err := await(ctx, "an owner to be served", func() error {
		page, err := c.List(ctx, client.ListRequest{Owner: s.owner, Limit: 10 * scribeKeys})
		h = holding{records{}, page.Epoch}
		for _, m := range page.Memories {
			if _, twice := h.records[m.Key]; twice {
				m.Key += ", again"
			}
			h.records[m.Key] = record{string(m.Value), m.Revision, m.ExpiresAt.UnixMicro()}
		}
		return err
	})
	return h, err
}

// restoredFrom returns what some calls leave if only so many keep their puts. The others still erase, and bring deadlines forward.
func restoredFrom(calls []batch, kept int) holding {
	h := holding{records: records{}}
	for i, b := range calls {
		if b.erased != "" {
			delete(h.records, b.erased)
			h.epoch++
		}
		for key, put := range b.puts {
			if old, ok := h.records[key]; i < kept {
				h.records[key] = put
			} else if ok {
				h.records[key] = record{old.value, old.revision, min(old.deadline, put.deadline)}
			}
		}
	}
	return h
}

func (h holding) matches(got holding) bool {
	return h.epoch == got.epoch && maps.EqualFunc(h.records, got.records, func(want, got record) bool {
		return want == got || want == record{got.value, 0, got.deadline}
	})
}

// judge wants every call that was answered before one time, and none that began after another. It returns how many were restored.
func (s *scribe) judge(got holding, reach, until check.Time) (kept int, _ error) {
	least, most, answered := 0, 0, 0
	for i, b := range s.calls {
		if b.end < reach {
			least = i + 1
		}
		if b.start <= until {
			most = i + 1
		}
		if b.end != check.Never {
			answered = i + 1
		}
	}
	for kept = most; kept >= least; kept-- {
		if restoredFrom(s.calls, kept).matches(got) || kept <= answered && restoredFrom(s.calls[:answered], kept).matches(got) {
			return kept, nil
		}
	}
	return 0, fmt.Errorf("%s was restored as %v, which is not what the first %d to %d of its %d calls leave; the first %d leave %v",
		s.owner, got, least, most, len(s.calls), least, restoredFrom(s.calls, least))
}
