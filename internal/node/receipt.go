package node

import (
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

var errEraseUnconfirmed = memory.Errorf(memory.Unavailable,
	"the erase is not confirmed yet, as its evidence has not reached the backup target; `lethe backup status` shows why")

// answerReceipt answers a receipt whose erase has applied. That confirms the erase,
// and a receipt can be guessed before it is issued. So it waits as a repeat would.
func (s *shardGroup) answerReceipt(req *request, resp *wire.Response, now time.Duration) {
	n, op := s.node, &req.Ops[0]
	if s.noteTerm(now); !s.replica.Ready() {
		s.redirect(req, now)
		return
	}
	j, owed := s.journal(), false
	if err := n.read(func(r kv.Reader) (err error) { owed, err = j.MayOwe(r, op.ErasedAt); return err }); err != nil {
		n.failRead(req, err, errStopped)
		return
	}
	confirmAt := n.reads.Horizon.ClearAt(op.Row.Place, s.tookOver)
	answer := func(unconfirmed *memory.Error) {
		if unconfirmed != nil {
			req.refuse(errEraseUnconfirmed)
			return
		}
		n.loop.At(confirmAt, func(time.Duration) { req.answer(resp) })
	}
	if owed {
		s.awaitNote(j.Stream, j.Last.Note, answer)
	} else {
		answer(nil)
	}
}
