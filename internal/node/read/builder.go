package read

import (
	"math"
	"strings"
	"sync"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/index"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// To make a large index costs several scans, and a search must not wait for that. So a search
// that had to scan much leaves the work to a builder, which takes short steps as bulk work.
// A model's call usually follows a search, and gives it time.

// maxBuilders bounds what a shard holds for them. A search that gets none asks again next time.
const maxBuilders = 16

// builders has the owners for whom one is at work.
type builders struct {
	mu     sync.Mutex
	owners map[string]bool
}

func (b *builders) begin(owner string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.owners[owner] || len(b.owners) == maxBuilders {
		return false
	}
	b.owners[owner] = true
	return true
}

func (b *builders) end(owner string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.owners, owner)
}

// BuildIndex starts on the index that a response's search has lacked, if there is one. It keeps nothing of the request.
func (s *Shard) BuildIndex(from *Request, resp *wire.Response) {
	if resp.LackedIndex == nil {
		return
	}
	owner := strings.Clone(from.Owner)
	if !s.builders.begin(owner) {
		return
	}
	req := &Request{Permit: from.Permit}
	req.Lease, req.Shard, req.Owner, req.Ops = from.Lease, from.Shard, owner, []wire.Op{*resp.LackedIndex}
	req.Filters = from.Filters.Of(resp.LackedIndex)
	s.build(req)
}

// build waits for a lane anew at each step, so that other owners' reads get their turns.
func (s *Shard) build(req *Request) {
	server, lanes := s.server, s.server.lanes[huge]
	req.Arrived = server.host.Elapsed()
	server.inLane(lanes, server.work(req, lanes), func(lane *admit.Ticket) {
		if s.buildStep(req, server.newPace(req, lanes, lane)) {
			s.build(req)
		} else {
			s.builders.end(req.Owner)
		}
	}, func(*memory.Error) { s.builders.end(req.Owner) })
}

// buildStep needs no leadership or validity, since it answers nobody. It goes by the logged time alone.
// A corrupt store ends it, and is left for the next read to report.
func (s *Shard) buildStep(req *Request, p *pace) (more bool) {
	s.mu.RLock()
	admission, refusal := s.state.Admit(&req.Request, req.Permit)
	if refusal != nil {
		s.mu.RUnlock()
		return false
	}
	snapshot := s.server.store.SnapshotOf(admission.Place())
	s.mu.RUnlock()

	lend := func(of shard.Subject, use func(*index.Index, index.Room)) {
		s.server.shelf.lendIndex(of, unnoticed, func() bool { return p.spend(hugeBytes) }, use)
	}
	found := admission.WithFilters(req.Filters).WithPace(p.spend).WithIndexes(lend).Building().Read(math.MaxInt32, p.reader(snapshot), 0, nil)
	found, good := settle(found, p.overrun, snapshot)
	return good && found.Response != nil && found.Response.LackedIndex != nil
}
