package gateway

import (
	"cmp"
	"context"
	"hash/crc32"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/ration"
)

const (
	// decodedRecordBytes is what a record or an operation takes on its way through a gateway, beside its content.
	decodedRecordBytes = 512
	// leastRecordBytes is about the least that one takes in a node's reply.
	leastRecordBytes  = 64
	turnBytes         = 4 << 20 // what one owner may have waiting in a queue
	allowancePatience = 3 * time.Second
	embeddingPatience = 30 * time.Second // those ahead may wait so long for the endpoint
	usualLimit        = 100              // of a read that gives none
)

// allowances bound the reads that may return the first of replySizes, of which thousands
// would not fit in memory. A read that finds none spare may return leanBytes, as most do, and
// queues only if its reply is larger. The queue has memory of its own, which neither
// small reads nor those that wait for a silent node can take. So has that for embeddings.
type allowances struct {
	spare              *semaphore.Weighted
	queued, embeddings *queue
	leanBytes          int
}

// A queue takes in turnBytes, or one call, of each owner at a time, so that nobody waits behind all of another's.
type queue struct {
	*semaphore.Weighted
	entrances [256]*semaphore.Weighted // owners that share one take turns
}

func newQueue(bytes int64) *queue {
	q := &queue{Weighted: semaphore.NewWeighted(bytes)}
	for i := range q.entrances {
		q.entrances[i] = semaphore.NewWeighted(turnBytes)
	}
	return q
}

func newAllowances(memoryBytes int64) *allowances {
	return &allowances{
		spare: semaphore.NewWeighted(memoryBytes / 8), queued: newQueue(memoryBytes / 8),
		embeddings: newQueue(max(memoryBytes/16, api.MaxBodyBytes)),
		leanBytes:  int(min(memoryBytes/(8*maxRequests), int64(replySizes[0]))),
	}
}

// An allowance is one call's. The zero allowance holds nothing, and restricts nothing.
type allowance struct {
	bytes     int64
	from      *semaphore.Weighted // nil unless it holds them
	leanBytes int                 // zero unless it has had to do without
}

// take never waits.
func (all *allowances) take(records int) allowance {
	if records == 0 {
		return allowance{}
	}
	a := allowance{bytes: int64(2*replySizes[0] + decodedRecordBytes*min(records, replySizes[0]/leastRecordBytes))}
	if all.spare.TryAcquire(a.bytes) {
		a.from = all.spare
	} else {
		a.leanBytes = all.leanBytes
	}
	return a
}

// await reports whether a read that has done without has now had its turn.
func (all *allowances) await(ctx context.Context, owner string, a *allowance) bool {
	return a.await(ctx, owner, all.queued, allowancePatience)
}

// awaitEmbeddings is for a call that is about to have so many bytes of them computed.
func (all *allowances) awaitEmbeddings(ctx context.Context, owner string, a *allowance, bytes int64) bool {
	if a.release(); bytes <= ration.SmallBytes {
		return true
	}
	a.bytes = min(bytes, api.MaxBodyBytes)
	return a.await(ctx, owner, all.embeddings, embeddingPatience)
}

func (a *allowance) await(ctx context.Context, owner string, from *queue, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	entrance := from.entrances[byte(crc32.ChecksumIEEE([]byte(owner)))]
	if entrance.Acquire(ctx, min(a.bytes, turnBytes)) != nil {
		return false
	}
	defer entrance.Release(min(a.bytes, turnBytes))
	if from.Acquire(ctx, a.bytes) != nil {
		return false
	}
	a.from, a.leanBytes = from.Weighted, 0
	return true
}

// release does nothing the second time.
func (a *allowance) release() {
	if a.from != nil {
		a.from.Release(a.bytes)
	}
	*a = allowance{}
}

// recordsOf returns how many memories a request may return, or zero unless it only reads
// them. The reply to one that also writes cannot be limited.
func recordsOf(body any) int {
	upTo := func(limit *int) int { return cmp.Or(orZero(limit), usualLimit) }
	switch body := body.(type) {
	case *api.Get, *api.GetItem:
		return 1
	case *api.List:
		return upTo(body.Limit)
	case *api.Search:
		return upTo(body.Limit)
	case *api.SearchItems:
		return upTo(body.Limit)
	case *api.Batch:
		records := 0
		for _, op := range body.Operations {
			switch {
			case op.Writes():
				return 0
			case op.List != nil:
				records += upTo(op.List.Limit)
			case op.Search != nil:
				records += upTo(op.Search.Limit)
			default:
				records++
			}
		}
		return records
	}
	return 0
}
