package transfer

import (
	"errors"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// Mail may queue behind a block on a slow link. So blocks begin at a quarter of their size, and
// grow only while they come quickly.
const quickFetch, slowFetch = 50 * time.Millisecond, 200 * time.Millisecond

// A Copy is one group's state on its way in. It fetches one block while it writes the one before.
type Copy struct {
	receiver *Receiver
	arrival  *packed.Arrival // belongs to the write under way, or else to the loop

	// Of the loop.
	offer
	whole, accepted bool
	goesAlone       bool // others have taken its room, so later copies wait for its end
	announceAt      time.Duration

	progress
}

// progress is under the Receiver's lock.
type progress struct {
	label   wire.Label
	next    []byte
	blocks  uint64 // that have come
	bytes   uint64
	fetched bool // all of them
	movedAt time.Duration

	asking  bool
	askedAt time.Duration
	size    int   // to ask for
	credit  int64 // bytes
	resting bool  // until the next Tick

	unwritten *wire.Block
	writing   bool
	dropped   bool // only the loop sets it
}

// Label is zero before the first block.
func (c *Copy) Label() wire.Label {
	c.receiver.mu.Lock()
	defer c.receiver.mu.Unlock()
	return c.label
}

// Size is that of a whole copy.
func (c *Copy) Size() (blocks, bytes uint64) { return c.blocks, c.bytes }

// pump starts the next write and the next fetch, if they can be. It is safe for concurrent use.
func (c *Copy) pump() {
	r := c.receiver
	now := r.host.Elapsed()
	r.mu.Lock()
	var block *wire.Block
	if !c.dropped && !c.writing && c.unwritten != nil {
		block, c.unwritten, c.writing = c.unwritten, nil, true
	}
	asks := !c.dropped && !c.fetched && !c.asking && !c.resting && c.unwritten == nil && c.credit > 0
	fetch, after := wire.Fetch{Group: c.group, Transfer: c.Transfer, From: c.next, Bytes: uint32(min(int64(c.size), c.credit))}, c.blocks
	if asks {
		c.asking, c.askedAt = true, now
	}
	r.mu.Unlock()

	if asks {
		r.replicas.Call(c.from, codec.Append([]byte{byte(wire.FetchFrame)}, &fetch), func(reply []byte, _ error) { c.answered(after, reply) })
	}
	if block != nil {
		r.host.Go(func() { c.write(block) })
	}
}

// answered takes the reply to a Fetch that came after some blocks. It has none if the call has failed.
func (c *Copy) answered(after uint64, reply []byte) {
	r, block := c.receiver, new(wire.Block)
	if codec.Decode(reply, block) != nil {
		block.Answer = wire.AskAgain
	}
	now := r.host.Elapsed()
	r.mu.Lock()
	current := after == c.blocks
	switch {
	case !current:
	case block.Answer == wire.BlockFollows:
		c.take(block, now)
	default:
		c.asking, c.resting = false, true
	}
	r.mu.Unlock()
	if current && block.Answer == wire.NotOnOffer {
		r.host.Post(func(time.Duration) { r.drop(c) })
	} else if current && after == 0 && block.Answer == wire.BlockFollows {
		r.host.Post(func(now time.Duration) { r.announce(c, block.At, now) })
	}
	c.pump()
}

func (c *Copy) take(block *wire.Block, now time.Duration) {
	if took := now - c.askedAt; took < quickFetch {
		c.size = min(2*c.size, c.receiver.blockBytes)
	} else if took > slowFetch {
		c.size = max(c.size/2, c.receiver.blockBytes/4)
	}
	c.label, c.next, c.fetched, c.unwritten = block.Label, block.Next, block.Next == nil, block
	c.blocks, c.bytes, c.credit = c.blocks+1, c.bytes+uint64(len(block.Data)), c.credit-int64(len(block.Data))
	c.asking, c.movedAt = false, now
}

func (c *Copy) write(block *wire.Block) {
	r := c.receiver
	err := c.arrival.Write(block.Data)
	last := block.Next == nil
	if last && err == nil {
		err = c.arrival.End()
	}
	now := r.host.Elapsed()
	r.mu.Lock()
	goesOn := !last && err == nil && !c.dropped
	c.writing, c.movedAt = !goesOn, now
	r.mu.Unlock()
	if goesOn {
		c.pump()
	} else {
		r.host.Post(func(now time.Duration) { c.written(err, now) })
	}
}

// written follows the last write that a copy makes.
func (c *Copy) written(err error, now time.Duration) {
	r := c.receiver
	if !errors.Is(err, codec.ErrMalformed) {
		r.host.Fail(err)
	}
	r.mu.Lock()
	c.writing, c.dropped = false, c.dropped || err != nil
	r.mu.Unlock()
	if c.dropped {
		r.drop(c)
		return
	}
	c.whole = true
	r.announce(c, c.Label().At, now)
}

// Install makes a batch, which deletes the old state, the switch to a whole copy. The caller commits that at
// once. Then done is called on the loop when the new state can be read.
func (c *Copy) Install(b kv.Batch, done func()) {
	r := c.receiver
	c.accepted = true
	c.arrival.Accept(b)
	r.host.Post(func(time.Duration) { // after the commit
		r.host.Go(func() {
			err := c.arrival.Load()
			r.host.Post(func(time.Duration) {
				if err == nil {
					err = c.arrival.Finish(c.Label().Range)
				}
				if err == nil {
					err = c.arrival.MendAnnexes(barrier.ValuesInUse)
				}
				if r.host.Fail(err); err == nil {
					r.forget(c)
					done()
				}
			})
		})
	})
}
