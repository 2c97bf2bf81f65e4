package session

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// The least time between two fetches of the map: when a node has said that it is
// out of date, and when nodes are merely out of reach, as they would be if moved.
const (
	misroutedMapGap   = 25 * time.Millisecond
	unreachableMapGap = time.Second
	// The gap doubles up to this while fetches bring nothing new, as when it is the node that is out of date.
	fruitlessMapGap = 400 * time.Millisecond
)

var (
	errNoMap        = memory.Errorf(memory.Unavailable, "no node has sent the shard map")
	errBadMap       = errors.New("its shard map does not cover every owner")
	errOtherCluster = errors.New("it belongs to another cluster than the one first reached; open a new client")
)

// refresh is the state of the background fetch of the map.
type refresh struct {
	wanted bool
	due    time.Duration
	last   time.Duration // when the latest began
	busy   bool
	gap    time.Duration // that fruitless fetches have earned
}

// Map returns the latest shard map. Its Version is zero until a node has answered.
func (s *Session) Map() *wire.Map { return s.routes.Load().Map }

// SetSeeds replaces the addresses that are asked for the map beside its members.
func (s *Session) SetSeeds(seeds []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if old := s.routes.Load(); old != nil {
		routes := newRoutes(old.Map, old.history, slices.Clone(seeds), old, s.random())
		if old.Version == 0 {
			routes.anyNode.answeredBy(s.headFrom)
		}
		s.routes.Store(routes)
	} else {
		s.routes.Store(newRoutes(&wire.Map{}, nil, slices.Clone(seeds), nil, s.random()))
	}
}

// FetchMap returns a call that ends once some node has sent its map. Other calls
// fetch the map by themselves when they need to.
func (s *Session) FetchMap(wake func()) *Call { return s.newCall(mapJob{}, wake) }

// mappedRoutes returns the routes, or nil if the call must wait for the first map.
func (c *Call) mappedRoutes() *routes {
	routes := c.session.routes.Load()
	if routes.Version == 0 {
		c.session.suspectMap(misroutedMapGap)
		c.obstacle = errNoMap
		return nil
	}
	return routes
}

// suspectMap has the map fetched, once the gap has passed since the last time.
func (s *Session) suspectMap(gap time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	gap = max(gap, s.refresh.gap)
	if r := &s.refresh; !r.busy && (!r.wanted || r.last+gap < r.due) {
		r.wanted, r.due = true, r.last+gap
		s.tickAt(r.due)
	}
}

// tendMap starts a fetch if one is due, and returns when to look again.
func (s *Session) tendMap(now time.Duration) time.Duration {
	r := &s.refresh
	switch {
	case !r.wanted || s.closed.Load():
		return never
	case now < r.due:
		return r.due
	}
	gap, known := r.gap, s.Map().Version
	if now-r.last > unreachableMapGap {
		gap = 0
	}
	*r = refresh{busy: true, last: now}
	s.run(s.FetchMap(nil), func(*memory.Error) {
		if r.busy = false; known != 0 && s.Map().Version == known {
			r.gap = min(max(2*gap, misroutedMapGap), fruitlessMapGap)
		}
	})
	return never
}

type mapJob struct{ headOnly bool }

func (mapJob) route(c *Call) *group {
	if c.session.closed.Load() {
		c.end(errNoMap)
		return nil
	}
	return c.session.routes.Load().anyNode
}

func (j mapJob) appendFrame(buf []byte, c *Call) []byte {
	request := wire.MapRequest{Since: c.session.Map().Version}
	if j.headOnly {
		request.Since = wire.HeadOnly
	}
	request.Packed = request.Since == 0 && c.session.packsMaps.Load()
	return append(buf, wire.JSONFrame(wire.MapFrame, request)...)
}

func (j mapJob) receive(c *Call, f flight, data []byte) error {
	var reply wire.MapReply
	switch err := cmp.Or(json.Unmarshal(data, &reply), reply.Unpack()); {
	case err != nil:
		return err
	case reply.Err != nil:
		c.refused(f, reply.Err, 0)
		return nil
	case reply.Delta == nil:
		return errBadMap
	}
	// The time comes first: whoever finds a map may need it at once.
	c.session.clock.observe(reply.Now, f.sent, c.now)
	if j.headOnly {
		if err := c.session.installHead(&reply, f.address); err != nil {
			return err
		}
	} else if err := c.session.install(&reply); err != nil {
		return err
	} else { // ask another node next time, in case this one is behind
		f.group.point((slices.Index(f.group.addresses, f.address) + 1) % len(f.group.addresses))
		f.group.passSidelined()
	}
	c.end(nil)
	return nil
}

func (s *Session) install(reply *wire.MapReply) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	routes := s.routes.Load()
	if routes.isStranger(reply.Delta) {
		return errOtherCluster
	}
	m := routes.With(reply.Delta)
	if len(m.Shards) == 0 || m.Shards[len(m.Shards)-1].Range.Last != wire.Everywhere.Last {
		return errBadMap
	}
	if m != routes.Map {
		history, err := rekey.NewHistory(m.OwnerRenames)
		if err != nil {
			return err
		}
		renamed := len(m.OwnerRenames) != len(routes.OwnerRenames)
		if routes = newRoutes(m, history, routes.seeds, routes, s.random()); renamed {
			routes.renamedAt = s.host.Elapsed()
		}
		s.routes.Store(routes)
		s.announce()
	}
	routes.control.hint(reply.ControlLeader)
	return nil
}
