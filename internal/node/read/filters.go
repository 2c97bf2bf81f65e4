package read

import (
	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard"
)

// shortFilterBytes take no longer to parse than a short list takes to read.
const shortFilterBytes = 1 << 10

// HasLongFilters reports whether they should be parsed in a lane.
func (req *Request) HasLongFilters() bool {
	bytes := 0
	for i := range req.Ops {
		bytes += len(req.Ops[i].Filter)
	}
	return bytes > shortFilterBytes
}

// ParseFilters sets Filters, or returns the request's refusal.
func (req *Request) ParseFilters(fence memory.Version) (refusal *memory.Error) {
	req.Filters, refusal = shard.ParseFilters(fence, &req.Request)
	return refusal
}

// ParseInLane calls then, from any goroutine, with the outcome of ParseFilters or the lane's refusal.
// It waits its turn as a read does even if the request writes, since nothing of that is logged yet.
func (s *Server) ParseInLane(req *Request, fence memory.Version, then func(refusal *memory.Error)) {
	lanes := s.lanes[long]
	s.inLane(lanes, s.readWork(req, lanes), func(*admit.Ticket) { then(req.ParseFilters(fence)) }, then)
}
