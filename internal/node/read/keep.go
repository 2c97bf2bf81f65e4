package read

import (
	"math"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/wire"
)

// Lanes bound the replies that are being made. That of a batch which writes, or of a read which
// renews, then waits: for the loop, the log, older replies to lapse, or the backup target.

// smallReplyBytes are within what any request is charged for its stay in the node.
const smallReplyBytes = 2 << 10

func (s *Server) newWaitingRoom(bytes int64) *admit.Gate {
	return admit.NewGate(admit.Config{
		Now: s.host.ElapsedUnderLock, Limit: max(bytes, 2*usualReplyBytes), OwnerShare: 0.5, TenantShare: 0.75, MaxWaiting: math.MaxInt32,
	})
}

// Keep takes room for a reply until its request is answered. If there is none, the caller must drop the
// reply. Once there is, readAgain is called, on any goroutine and perhaps before Keep returns.
func (s *Server) Keep(req *Request, resp *wire.Response, readAgain func()) (kept bool) {
	gate := s.renewing // apart, since its records could expire behind batches, which wait far longer
	if req.Writes() {
		gate = s.waiting
	}
	bytes := min(int64(resp.RecordBytes()), gate.Limit()/2) // so that the largest leaves room for small ones
	if bytes <= max(smallReplyBytes, 2*req.Room.Cost()) {   // a second reading may find a little more
		return true
	}
	req.Room.Leave()
	w := forWrite(req.Owner)
	w.Tenant, w.Cost = req.Permit.KeyID(), bytes
	if req.Room, kept = gate.TryEnter(w); !kept {
		gate.Wait(w, func(room admit.Ticket, _ *admit.Refusal) {
			req.Room = room
			readAgain()
		})
	}
	return kept
}
