package session

import (
	"github.com/lanternway/lethe/internal/wire"
)

// FetchHead returns a call that ends once some node has said whose it is. The whole map may
// have megabytes, which a fleet that starts at once could not fetch from each of its seeds.
// The Session then takes no other cluster's map, and asks for it packed if that is on offer.
func (s *Session) FetchHead(wake func()) *Call { return new(s.newCall(mapJob{headOnly: true}, wake)) }

func (s *Session) installHead(reply *wire.MapReply) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.routes.Load()
	if old.isStranger(reply.Delta) {
		return errOtherCluster
	}
	if old.Version == 0 {
		s.routes.Store(newRoutes(&wire.Map{Hasher: reply.Delta.Hasher}, nil, old.seeds, nil, s.random()))
	}
	s.packsMaps.Store(reply.Packs)
	return nil
}

func (r *routes) isStranger(m *wire.Map) bool {
	return r.Hasher != (wire.Map{}).Hasher && r.Hasher != m.Hasher
}
