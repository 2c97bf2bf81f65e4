package read

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/horizon"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
)

// A Host has a clock that counts pauses, and runs work off the node's loop.
type Host interface {
	Elapsed() time.Duration
	ElapsedUnderLock() time.Duration
	Go(f func())
}

// A Server is what the reads of all of a node's shards share. It is safe for concurrent use.
type Server struct {
	// NeedsRoom cancels slow reads, whose snapshots keep the store from freeing its garbage.
	NeedsRoom atomic.Bool
	// SortsEagerly is that of node.Config. It is set before the first read.
	SortsEagerly bool

	horizon horizon.Horizon
	host    Host
	store   *packed.Store
	lanes   [huge + 1]*admit.Gate // by length
	bulky   *admit.Gate
	batches *admit.Gate // the lanes for short reads beside writes
	shelf   shelf

	waiting, renewing *admit.Gate // see Keep

	replyRoom  int64        // for the replies that are being made, each counted once
	shortReads atomic.Int64 // under way in the store
	waitsFrom  atomic.Int64 // when the next of those may wait where it arrives
}

// NewServer takes the bytes for the owners' caches, and the cores that long reads may use.
func NewServer(host Host, store *packed.Store, cacheBytes int64, cores int) *Server {
	s := &Server{host: host, store: store}
	s.shelf.open(int(cacheBytes/2), store.Lend)
	s.replyRoom = cacheBytes / 6
	s.openLanes(cores, cacheBytes)
	return s
}

// A Shard is a replica's state as reads see it. The node's loop changes it.
type Shard struct {
	Horizon *horizon.Shard

	server   *Server
	loads    loads
	builders builders
	latest   atomic.Pointer[shard.State]

	// mu makes a commit and its state one step, so that a read gets its rows and
	// the shard's time and rules from one moment.
	mu         sync.RWMutex
	state      *shard.State
	gaps       gaps
	readErases map[memory.Hash]int // by owner, the batches in the log that read and erase
}

// NewShard returns a Shard that needs a Commit before it serves.
func (s *Server) NewShard() *Shard {
	return &Shard{
		Horizon: s.horizon.NewShard(), server: s, readErases: map[memory.Hash]int{},
		loads: loads{waiting: map[memory.Hash][]func(bool){}}, builders: builders{owners: map[string]bool{}},
	}
}

// State returns the latest that was committed. It does not wait for a commit under way.
func (s *Shard) State() *shard.State { return s.latest.Load() }

// Commit shows reads the next state together with the writes that commit makes.
func (s *Shard) Commit(next *shard.State, commit func() error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := commit()
	if err == nil {
		s.state = next
		s.latest.Store(next)
	}
	return err
}

// BeginReadErase admits a batch that reads and erases, if fits agrees. That is told
// how many such batches the owner has already, while no validity can be granted.
// Until EndReadErase, the owner's readers get only short ones.
func (s *Shard) BeginReadErase(place memory.Hash, fits func(others int) bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !fits(s.readErases[place]) {
		return false
	}
	s.readErases[place]++
	return true
}

// EndReadErase follows a BeginReadErase that has reported true.
func (s *Shard) EndReadErase(place memory.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.readErases[place]--; s.readErases[place] == 0 {
		delete(s.readErases, place)
	}
}
