package node

import (
	"time"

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
	note, err := s.evidence.NoteOfErase(op.ErasedAt)
	if err != nil {
		n.failRead(req, err, errStopped)
		return
	}
	confirmAt := s.reads.Horizon.ClearAt(op.Row.Place)
	s.evidence.Await(note, func(unconfirmed *memory.Error) {
		if unconfirmed != nil {
			req.refuse(errEraseUnconfirmed)
			return
		}
		n.loop.At(confirmAt, func(time.Duration) { req.answer(resp) })
	})
}
