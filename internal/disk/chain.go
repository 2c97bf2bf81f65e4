package disk

import (
	"encoding/binary"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/lethe/internal/kv"
)

// A chain shows that no commits are missing from the middle of a store.
//
// Pebble takes a damaged manifest record for the manifest's end, and does not
// miss a log file that is gone. Either way it opens without a word, less some
// commits but with all later ones. That is a state which never existed, and no
// replica can catch up from it.
//
// So commit n sets key n and deletes key n-1, except that the first sets key 0,
// which stays. A whole store has key 0 and one other; a gap leaves one more.
type chain struct {
	mu   sync.Mutex
	last uint64
}

const chainSpace = 0

func linkKey(n uint64) []byte { return kv.In(chainSpace).Uint64(n) }

// load checks the chain and finds its end.
func (c *chain) load(db *pebble.DB) error {
	it, err := db.NewIter(&pebble.IterOptions{UpperBound: []byte{chainSpace + 1}})
	if err != nil {
		return err
	}
	var links []uint64
	for ok := it.First(); ok; ok = it.Next() {
		links = append(links, binary.BigEndian.Uint64(it.Key()[1:]))
	}
	if err := it.Close(); err != nil || len(links) == 0 {
		return err
	}
	if len(links) != 2 || links[0] != 0 {
		return errors.New("some earlier writes are missing: the manifest is damaged or a file is gone")
	}
	c.last = links[1]
	return nil
}

// commit adds the next link to a batch and commits it, without waiting for the disk.
func (c *chain) commit(b *pebble.Batch) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	var err error
	if c.last == 0 {
		err = b.Set(linkKey(0), nil, nil)
	} else {
		err = b.SingleDelete(linkKey(c.last), nil) // vanishes together with the key
	}
	c.last++
	return errors.Join(err, b.Set(linkKey(c.last), nil, nil), b.Commit(pebble.NoSync))
}
