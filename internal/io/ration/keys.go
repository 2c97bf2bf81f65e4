package ration

import "github.com/lanternway/lethe/internal/io/host"

// A newcomer's key is unknown until it has been let in. So a Room of connections keeps more than the strangers'
// part open, in which a newcomer can always displace another. The keys that hold most make that room.

// Yields notes the API key of a connection's request, and reports whether the connection should end after
// its reply. An empty key never yields. It is for one goroutine, and takes no lock unless there is news or a crowd.
func (s *Share) Yields(key string) bool {
	if s == nil {
		return false
	}
	mayYield := key != "" && s.room.crowded.Load()
	if key == s.key && !mayYield {
		return false
	}
	r := s.room
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, held := r.shares[s]; !held {
		return false
	}
	r.countKey(s.key, -1)
	s.key = key
	r.countKey(s.key, 1)
	if !mayYield {
		return false
	}
	if idle := r.slowest(host.Elapsed() - Grace); idle != nil {
		r.remove(idle)
		idle.evict()
		return false
	}
	hasAtLeastTheMean := r.byKey[key]*len(r.byKey) >= r.keyed
	return hasAtLeastTheMean
}

func (r *Room) countKey(key string, change int) {
	if key == "" {
		return
	}
	r.keyed += change
	r.byKey[key] += change
	if r.byKey[key] == 0 {
		delete(r.byKey, key)
	}
}

// noteCrowd counts the strangers' places as open, or their flood would close the connections of those with keys.
func (r *Room) noteCrowd() { r.crowded.Store(r.free+int64(r.strangers.Len()) <= r.size/strangersPart) }
