package disk

import (
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/lethe/internal/kv"
)

// A chain shows that no stretch of commits is missing from the middle of a store.
//
// Pebble takes a damaged manifest record for the manifest's end, and does not
// miss a log file that is gone. Either way it opens without a word, less the
// commits of one log but with all later ones. That is a state which never
// existed, and no replica can catch up from it.
//
// So each log gets a link: a batch that sets key n and deletes key n-1, except
// that key 0 stays. A whole store has key 0 and at most one other.
type chain struct {
	due  atomic.Bool // Pebble has started a log
	mu   sync.Mutex
	next uint64
}

const chainSpace = 0

func linkKey(n uint64) []byte { return kv.In(chainSpace).Uint64(n) }

// load checks the chain, and extends it into the log that opening began.
func (c *chain) load(db *pebble.DB) error {
	it, err := db.NewIter(&pebble.IterOptions{UpperBound: []byte{chainSpace + 1}})
	if err != nil {
		return err
	}
	var links []uint64
	for ok := it.First(); ok; ok = it.Next() {
		links = append(links, binary.BigEndian.Uint64(it.Key()[1:]))
	}
	if err := it.Close(); err != nil {
		return err
	}
	if len(links) > 0 {
		if links[0] != 0 || len(links) > 2 {
			return errors.New("some earlier writes are missing: the manifest is damaged or a file is gone")
		}
		c.next = links[len(links)-1] + 1
	}
	return c.extend(db)
}

// extend adds a link if the current log has none.
func (c *chain) extend(db *pebble.DB) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for ; c.due.Swap(false); c.next++ {
		b := db.NewBatch()
		err := b.Set(linkKey(c.next), nil, nil)
		if c.next > 1 {
			err = errors.Join(err, b.Delete(linkKey(c.next-1), nil))
		}
		if err := errors.Join(err, b.Commit(pebble.NoSync), b.Close()); err != nil {
			return err
		}
	}
	return nil
}
