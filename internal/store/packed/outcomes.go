package packed

import (
	"bytes"
	"cmp"
	"iter"

	"github.com/cespare/xxhash/v2"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/store/outcomes"
	"github.com/lanternway/lethe/internal/wire"
)

// The outcomes of dated requests commit with a batch's rows, and its readers find them among the keys.

// maxOutcomeTableBytes holds about 70,000.
const maxOutcomeTableBytes = 8 << 20

func (b *batch) Remember(places wire.Range, key, value []byte) {
	window, _ := layout.DatedWindowIn(key)
	start := len(b.remembered)
	b.remembered = append(append(b.remembered, key...), value...)
	pair := b.remembered[start:]
	b.addOutcome(outcomes.Change{Window: window, Places: places, Key: pair[:len(key)], Value: pair[len(key):]})
}

func (b *batch) addOutcome(c outcomes.Change) {
	b.outcomes, b.outcomeTags = append(b.outcomes, c), append(b.outcomeTags, byte(xxhash.Sum64(c.Key)))
}

func (b *batch) outcome(key []byte) []byte {
	for tag, i := byte(xxhash.Sum64(key)), 0; ; i++ {
		skipped := bytes.IndexByte(b.outcomeTags[i:], tag)
		if skipped < 0 {
			return b.source.outcome(b.Batch, key)
		}
		if i += skipped; bytes.Equal(b.outcomes[i].Key, key) {
			return bytes.Clone(b.outcomes[i].Value) // it may outlive the batch's memory
		}
	}
}

// outcome also looks among the keys, where those lie that a snapshot has brought. It has
// no moment: an outcome that is later than the reader's is just as true.
func (s *source) outcome(keys kv.Reader, key []byte) []byte {
	value, err := s.store.outcomes.Get(key)
	if s.err = cmp.Or(s.err, err); value != nil || !s.store.mayBeLoose(key) {
		return value
	}
	return keys.Get(key)
}

func (s *snapshot) Scan(span kv.Span) iter.Seq2[[]byte, []byte] {
	if _, dated := layout.DatedWindowIn(span.Start); !dated {
		return s.Snapshot.Scan(span)
	}
	return func(yield func(key, value []byte) bool) {
		err := s.outcomes.Scan(s.Snapshot, span, yield)
		s.source.err = cmp.Or(s.source.err, err)
	}
}

// mayBeLoose is false unless the key's window, or a later one, has had outcomes among the keys.
func (s *Store) mayBeLoose(key []byte) bool {
	window, _ := layout.DatedWindowIn(key)
	return window <= s.lastLoose.Load()
}

// noteLoose comes before a key is stored.
func (s *Store) noteLoose(key []byte) {
	window, dated := layout.DatedWindowIn(key)
	for last := uint64(0); dated && last < window && !s.lastLoose.CompareAndSwap(last, window); {
		last = s.lastLoose.Load()
	}
}

func (s *Store) openOutcomes(tableBytes int) (err error) {
	keys := s.keys.Snapshot()
	for found := true; found; {
		found = false
		for key := range keys.Scan(layout.DatedRequestsAfter(s.lastLoose.Load())) {
			s.noteLoose(key)
			found = true
			break
		}
	}
	s.outcomes, err = outcomes.Open(s.keys, tableBytes)
	return cmp.Or(keys.Close(), err)
}

// Outcomes returns the part of the Store whose full tables its node must seal.
func (s *Store) Outcomes() *outcomes.Store { return s.outcomes }
