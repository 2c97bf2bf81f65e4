package transfer

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// A node has so many states open for others, and as many more for urgent offers.
const maxSources = 4

// Offers is what a Sender's node has on offer. Only the loop asks.
type Offers interface {
	// Offer returns one that has yet to be opened, or nil.
	Offer(group wire.GroupID, transfer uint64) *wire.Offer
	// Open opens the state of such an offer.
	Open(group wire.GroupID, transfer uint64) (*packed.Departure, wire.Label)
}

// A Sender answers Fetches. Serve is safe for concurrent use, and the rest belongs to the loop.
type Sender struct {
	host       Host
	offers     Offers
	store      *packed.Store
	blockBytes int

	mu      sync.Mutex
	sources []*source
}

type source struct {
	transfer uint64
	group    wire.GroupID
	openedAt time.Duration
	label    wire.Label
	from     []byte        // of the furthest Fetch
	askedAt  time.Duration // when that first came
	busy     bool
	ended    bool

	// These belong to the Fetch that has made it busy.
	state *packed.Departure // nil once it has been read to its end
	data  []byte            // a buffer; or then the last reply
}

// NewSender returns the one of a node whose store has cacheBytes of memory.
func NewSender(host Host, offers Offers, store *packed.Store, cacheBytes int64) *Sender {
	return &Sender{host: host, offers: offers, store: store, blockBytes: blockBytes(cacheBytes)}
}

// sourceBytes is the memory of one source, which the cache does without.
func (s *Sender) sourceBytes() int64 { return 3 * int64(s.blockBytes) }

func (s *Sender) find(transfer uint64) *source {
	if i := slices.IndexFunc(s.sources, func(src *source) bool { return src.transfer == transfer && !src.ended }); i >= 0 {
		return s.sources[i]
	}
	return nil
}

// Sends reports whether a transfer is open.
func (s *Sender) Sends(transfer uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.find(transfer) != nil
}

// Serve calls reply once, which must not keep its argument.
func (s *Sender) Serve(fetch *wire.Fetch, reply func([]byte)) {
	if len(fetch.From) > 0 {
		s.serve(fetch, s.host.Elapsed(), reply)
		return
	}
	s.host.Post(func(now time.Duration) {
		s.open(fetch, now)
		s.serve(fetch, now, reply)
	})
}

func (s *Sender) open(fetch *wire.Fetch, now time.Duration) {
	offer := s.offers.Offer(fetch.Group, fetch.Transfer)
	if open := len(s.sources); offer == nil || open >= maxSources && !offer.Urgent || open >= 2*maxSources {
		return
	}
	src := &source{transfer: fetch.Transfer, group: fetch.Group, openedAt: now, askedAt: now}
	src.state, src.label = s.offers.Open(fetch.Group, fetch.Transfer)
	s.store.Lend(s.sourceBytes())
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sources = append(s.sources, src)
}

func (s *Sender) serve(fetch *wire.Fetch, now time.Duration, reply func([]byte)) {
	src, refusal := s.claim(fetch, now)
	if src == nil {
		reply(codec.Append(nil, &wire.Block{Answer: refusal}))
		return
	}
	s.host.Go(func() {
		block, err := src.read(fetch.From, min(int(fetch.Bytes), s.blockBytes))
		if err != nil {
			s.host.Post(func(time.Duration) { s.host.Fail(err) })
			return // and it stays busy
		}
		s.mu.Lock()
		src.busy = false
		s.mu.Unlock()
		reply(block)
	})
}

// claim makes a source busy, or says why not.
func (s *Sender) claim(fetch *wire.Fetch, now time.Duration) (*source, wire.BlockAnswer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	src := s.find(fetch.Transfer)
	if src == nil {
		return nil, wire.NotOnOffer
	}
	order := bytes.Compare(fetch.From, src.from)
	switch {
	case src.busy:
		return nil, wire.AskAgain
	case order < 0: // it is late, or its Receiver has begun anew, and should have a newer state
		src.ended = now-src.askedAt > askAgainAfter
		return nil, wire.NotOnOffer
	case order > 0 && src.state == nil: // a repeat has reached the end, and its Receiver took a shorter answer
		return nil, wire.NotOnOffer
	case order > 0:
		src.from, src.askedAt = fetch.From, now
	}
	src.busy = true
	return src, wire.BlockFollows
}

// read returns the reply. The last one leaves only if all was read without an error.
func (src *source) read(from []byte, size int) (reply []byte, err error) {
	if src.state == nil {
		return src.data, nil
	}
	block := wire.Block{Answer: wire.BlockFollows, Label: src.label}
	block.Data, block.Next = src.state.Read(src.data[:0], from, size)
	reply = codec.Append(make([]byte, 0, len(block.Data)+len(block.Next)+64), &block)
	if src.data = block.Data; block.Next == nil {
		err, src.state, src.data = src.state.Close(), nil, reply
	}
	return reply, err
}

// End closes a transfer, if it is open.
func (s *Sender) End(transfer uint64) {
	s.end(func(src *source) bool { return src.transfer == transfer })
}

// Keep closes the transfers that are not worth the files that they keep on the disk.
func (s *Sender) Keep(worth func(group wire.GroupID, openedAt time.Duration) bool) {
	s.end(func(src *source) bool { return !worth(src.group, src.openedAt) })
}

// Tick closes those that have stood still.
func (s *Sender) Tick(now time.Duration) {
	s.end(func(src *source) bool { return now-src.askedAt > 2*patience })
}

func (s *Sender) end(ends func(*source) bool) {
	var idle []*source
	s.mu.Lock()
	s.sources = slices.DeleteFunc(s.sources, func(src *source) bool {
		if src.ended = src.ended || ends(src); src.ended && !src.busy {
			idle = append(idle, src)
		}
		return src.ended && !src.busy
	})
	s.mu.Unlock()
	for _, src := range idle {
		if s.store.Lend(-s.sourceBytes()); src.state != nil {
			s.host.Fail(src.state.Close())
		}
	}
}
