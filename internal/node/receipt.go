package node

import (
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/attest"
	"github.com/lanternway/lethe/internal/wire"
)

var errEraseUnconfirmed = memory.Errorf(memory.Unavailable,
	"the erase is not confirmed yet, as its evidence has not reached the backup target; `lethe backup status` shows why")

var errNoSigningKey = memory.Errorf(memory.Unavailable, "the node has yet to get the cluster's signing key; try again")

// answerReceipt answers a receipt whose erase has applied. That confirms the erase,
// and a receipt can be guessed before it is issued. So it waits as a repeat would.
func (s *shardGroup) answerReceipt(req *request, resp *wire.Response, now time.Duration) {
	op := &req.Ops[0]
	if op.Proves {
		key, result := s.node.view.Load().SigningKey, &resp.Results[0]
		if key == nil {
			req.refuse(errNoSigningKey)
			return
		}
		result.Report = []byte(attest.Sign(key, result.Report))
	}
	erased := min(op.ErasedAt, s.Shown().Time()) // a lost cluster's wrong clocks may have dated it
	s.confirmErases(req, []wire.Erasure{{ID: wire.ErasureID{Time: erased, Place: op.Row.Place}}}, resp, now)
}

// answerErasures shows only erases that are confirmed, since an entry of the feed says so as a receipt does.
func (s *shardGroup) answerErasures(req *request, resp *wire.Response) {
	var report wire.Erasures
	if _ = codec.Decode(resp.Results[0].Report, &report); len(report.Entries) == 0 { // the shard has just made it
		req.answer(resp)
		return
	}
	s.onLoop(req, func(now time.Duration) { s.confirmErases(req, report.Entries, resp, now) })
}

// confirmErases answers once some erases, oldest first, could be acknowledged.
func (s *shardGroup) confirmErases(req *request, erases []wire.Erasure, resp *wire.Response, now time.Duration) {
	n, last := s.node, erases[len(erases)-1].ID.Time
	if s.noteTerm(now); !s.replica.Ready() {
		s.redirect(req, now)
		return
	}
	if s.state.Time() < last { // the read saw a job's work, and the loop has yet to
		n.loop.At(now+time.Millisecond, func(now time.Duration) { s.confirmErases(req, erases, resp, now) })
		return
	}
	note, err := s.evidence.NoteOfErase(last)
	if err != nil {
		n.failRead(req, err, errStopped)
		return
	}
	var confirmAt time.Duration
	for i := range erases {
		confirmAt = max(confirmAt, s.reads.Horizon.ClearAt(erases[i].ID.Place))
	}
	s.evidence.Await(note, func(unconfirmed *memory.Error) {
		if unconfirmed != nil {
			req.refuse(errEraseUnconfirmed)
			return
		}
		n.loop.At(confirmAt, func(time.Duration) { req.answer(resp) })
	})
}
