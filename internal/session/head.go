package session

import (
	"github.com/lanternway/lethe/internal/wire"
)

// FetchHead returns a call that ends once some node has said whose it is. The whole map may
// have megabytes, which a fleet that starts at once could not fetch from each of its seeds.
// The Session then takes no other cluster's map, and asks for it packed if that is on offer.
func (s *Session) FetchHead(wake func()) *Call { return s.newCall(mapJob{headOnly: true}, wake) }

// installHead has the same node asked for the map, since any other seed may be silent or a stranger's.
func (s *Session) installHead(reply *wire.MapReply, from string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.routes.Load()
	if old.isStranger(reply.Delta) {
		return errOtherCluster
	}
	if old.Version == 0 {
		routes := newRoutes(&wire.Map{Hasher: reply.Delta.Hasher}, nil, old.seeds, nil, s.random())
		routes.anyNode.answeredBy(from)
		s.routes.Store(routes)
		s.headFrom = from
	}
	s.packsMaps.Store(reply.Packs)
	return nil
}

// refusalsOfABadKey is how often a key must be refused before that is believed. Until there is a map,
// all seeds but one may be strangers', which know none of this cluster's keys.
func (r *routes) refusalsOfABadKey() int {
	if r.Version == 0 {
		return max(3, len(r.seeds))
	}
	return 3
}

func (r *routes) isStranger(m *wire.Map) bool {
	return r.Hasher != (wire.Map{}).Hasher && r.Hasher != m.Hasher
}
