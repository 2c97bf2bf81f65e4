package access

import (
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A Keyring is one revision of the cluster's keys. It is safe for concurrent use.
// The zero Keyring has none.
type Keyring struct {
	Revision uint64
	// A lookup by digest takes no time that depends on the secret.
	byDigest map[memory.Hash]*key
}

type key struct {
	wire.Key
	paidUntil atomic.Int64 // the elapsed time at which its use so far is within its rate
}

// With returns the keyring at another revision. Keys keep what they have used.
func (r *Keyring) With(keys *wire.Keys) *Keyring {
	if keys == nil || keys.Revision <= r.Revision {
		return r
	}
	next := &Keyring{keys.Revision, make(map[memory.Hash]*key, len(keys.Live))}
	for _, live := range keys.Live {
		if next.byDigest[live.Digest] = r.byDigest[live.Digest]; next.byDigest[live.Digest] == nil {
			next.byDigest[live.Digest] = &key{Key: live}
		}
	}
	return next
}

// burst is how far a key may run ahead of its rate.
const burst = time.Second

// Spend counts operations against the caller's rate, or refuses them.
func (c Caller) Spend(operations int, now time.Duration) *memory.Error {
	for k := c.key; k != nil; {
		paid := k.paidUntil.Load()
		from := max(time.Duration(paid), now)
		if from > now+burst {
			return memory.Errorf(wire.RateLimited, "key %s is past its %d operations a second on this node; slow down, or use a key with a higher rate", k.ID, k.Rate)
		}
		if k.paidUntil.CompareAndSwap(paid, int64(from+time.Duration(operations)*time.Second/time.Duration(k.Rate))) {
			break
		}
	}
	return nil
}
