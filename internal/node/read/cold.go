package read

import (
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A short read that misses the cache is cheapest where it arrives. But while it waits for the disk,
// it holds up all that its connection brings after it. So once a node's reads wait for more than
// a part of the time, they run in lanes, as many as keep a disk busy.
const (
	diskLanes = 32
	diskRead  = 150 * time.Microsecond // what a read takes beyond this, it has waited
	// Each wait is paid off by so many times its length, with a credit and a debt of at most these.
	timePerWait          = 4
	mostCredit, mostDebt = 16 * time.Millisecond, time.Second
	// A larger reply is slow by its size. In every lane at once, such replies would
	// outgrow a small node; on their connection they wait for its reader.
	coldReplyBytes = 256 << 10
)

// mayWait reports whether a short read may use the disk where it runs.
func (s *Server) mayWait(req *Request) bool {
	return req.held || s.waitsFrom.Load() <= int64(s.host.ElapsedUnderLock()) && req.Node.StepAside()
}

// beginAtDisk never returns zero.
func (s *Server) beginAtDisk() (began time.Duration) {
	s.shortReads.Add(1)
	return max(s.host.Elapsed(), 1)
}

// endAtDisk may lose its wait to another goroutine's.
func (s *Server) endAtDisk(began time.Duration, resp *wire.Response) {
	s.shortReads.Add(-1)
	now := s.host.Elapsed()
	if waited := now - began - diskRead; waited > 0 && (resp == nil || resp.Err != shard.ErrBulky && resp.RecordBytes() <= coldReplyBytes) {
		from := max(time.Duration(s.waitsFrom.Load()), now-mostCredit)
		s.waitsFrom.Store(int64(min(from+timePerWait*waited, now+mostDebt)))
	}
}

// loads has the owners for whom a read is at the disk, and the reads that wait for that one.
// The reads of a turn need the same few values, so they take one lane and one trip.
type loads struct {
	mu      sync.Mutex
	waiting map[memory.Hash][]func(served bool)
}

// maxFollowers is about two turns' reads. More would keep a busy owner to one lane.
const maxFollowers = 16

// join has a read run after the one under way for its owner, or reports that it is first.
// If it does neither, the read is on its own.
func (l *loads) join(place memory.Hash, follow func(served bool)) (joined, first bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	followers, loading := l.waiting[place]
	switch {
	case !loading:
		l.waiting[place] = nil
	case len(followers) < maxFollowers:
		l.waiting[place], joined = append(followers, follow), true
	}
	return joined, !loading
}

func (l *loads) end(place memory.Hash) (followers []func(served bool)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	followers = l.waiting[place]
	delete(l.waiting, place)
	return followers
}

// behindCommit takes the place of an owner for reads that await a commit, so that they share a lane too.
var behindCommit memory.Hash

// serveCold serves a short read in a lane.
func (s *Shard) serveCold(req *Request, leads replica.Leadership, place memory.Hash) {
	if !req.hold() {
		return
	}
	inLane := func(then func(served bool)) {
		lanes := s.server.lanes[short]
		s.server.inLane(lanes, s.server.work(req, lanes), func(*admit.Ticket) {
			s.serve(req, leads, nil)
			then(true)
		}, func(refusal *memory.Error) {
			req.Node.Refuse(refusal)
			then(false)
		})
	}
	joined, first := s.loads.join(place, func(served bool) {
		if served {
			s.serve(req, leads, nil)
		} else { // it may have more time than the first
			inLane(func(bool) {})
		}
	})
	if joined {
		return
	}
	inLane(func(served bool) {
		if first {
			for _, follow := range s.loads.end(place) {
				follow(served)
			}
		}
	})
}
