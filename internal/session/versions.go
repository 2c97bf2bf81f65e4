package session

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

var errTooManyVersions = memory.Errorf(memory.Overloaded, "this process is asking for leases at too many app versions at once; use fewer, or try again shortly")

// leaseFor returns the lease at these versions, or nil if there is no room for it. The lock is held.
func (s *Session) leaseFor(versions memory.Versions, key *wire.Credential) *lease {
	var by wire.Credential
	if key != nil {
		by = *key
	}
	if i := slices.IndexFunc(s.leases, func(l *lease) bool { return l.versions == versions && !l.displaced }); i >= 0 {
		l := s.leases[i]
		l.shared = l.shared || l.key != by
		return l
	}
	if !s.makeRoom(by) {
		return nil
	}
	l := &lease{versions: versions, key: by}
	s.leases = append(s.leases, l)
	return l
}

// makeRoom lets a key have one more lease. Refusing it would let whoever came first lock
// out the rest, so one gives way: the least used of the key that has most. That is
// safe, as the fence alone keeps an old version out, and the next call takes a new one.
func (s *Session) makeRoom(by wire.Credential) bool {
	held, all := map[wire.Credential]int{}, 0
	for _, l := range s.leases {
		if !l.displaced {
			held[l.key]++
			all++
		}
	}
	atShare := held[by] >= maxLeasesOfKey
	if !atShare && all < maxLeases {
		return true
	}
	candidates := slices.DeleteFunc(slices.Clone(s.leases), func(l *lease) bool {
		awaited := l.wanted || l.busy && l.token.ID == 0
		return l.displaced || l.own || awaited || atShare && (l.key != by || l.shared)
	})
	if len(candidates) == 0 {
		return false
	}
	greed := func(l *lease) int {
		if l.shared {
			return 0
		}
		return held[l.key]
	}
	slices.MinFunc(candidates, func(a, b *lease) int {
		return cmp.Or(cmp.Compare(greed(b), greed(a)), cmp.Compare(a.uses, b.uses), cmp.Compare(a.usedAt, b.usedAt))
	}).displaced = true
	s.tickAt(0)
	return true
}
