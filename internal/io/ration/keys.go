package ration

import "github.com/lanternway/lethe/internal/io/host"

// A newcomer's key is unknown until it has been let in. So a Room of connections keeps more than the strangers'
// part open, in which a newcomer can always displace another. The keys that hold most make that room.

// openPart is wider than strangersPart, since keys that do not yield take places before the others make up for them.
const openPart = 7

// Vouch notes that a connection's request has shown an API key, and reports whether the connection should end
// after its reply. It then counts as a stranger's, in the same step, or a burst of requests would fill the open part.
// An empty key never yields. Vouch is for one goroutine, and takes no lock unless there is news or a crowd.
func (s *Share) Vouch(key string) (yields bool) {
	if s == nil {
		return false
	}
	r := s.room
	isNews := key != s.key || s.isStrangers()
	if !isNews && (key == "" || !r.crowded.Load()) {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, held := r.shares[s]; !held {
		return false
	}
	r.countKey(s.key, -1)
	s.key = key
	r.countKey(s.key, 1)
	s.setKnown(true)
	if key == "" || !r.crowded.Load() {
		return false
	}
	if idle := r.slowest(host.Elapsed() - Grace); idle != nil {
		wasOpen := idle.isStrangers()
		r.remove(idle)
		idle.evict()
		if !wasOpen {
			return false
		}
	}
	hasAtLeastTheMean := r.byKey[key]*len(r.byKey) >= r.keyed
	s.setKnown(!hasAtLeastTheMean)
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
func (r *Room) noteCrowd() { r.crowded.Store(r.free+int64(r.strangers.Len()) <= r.size/openPart) }
