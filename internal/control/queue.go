package control

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	// A command takes this much of calls, and as much again of reports.
	commandBytes = 1 << 20
	// maxQueuedBytes bounds the calls that wait. Each counts for callOverhead more
	// than its size, so that their number is bounded too.
	maxQueuedBytes = 8 << 20
	callOverhead   = 512
	// A node reports again what a command has left out.
	maxReportedShards = 256
	// maxProblemBytes bounds what is logged of a backup target's error.
	maxProblemBytes = 4 << 10
)

// A Queue is the calls and reports that wait at the leader for a command. It is
// the only way from a caller to the log. The zero Queue is empty.
type Queue struct {
	calls   []queuedCall
	room    *admit.Quota
	reports []wire.NodeReport // at most one of each node
}

type queuedCall struct {
	call  wire.Call
	claim admit.Claim
	reply func(wire.Reply)
}

// Add queues a call, or refuses it. A key may add only while it holds less than
// is left, so one key's flood leaves room for the call that revokes it.
func (q *Queue) Add(call *wire.Call, reply func(wire.Reply)) *memory.Error {
	vetted, size, err := vet(call)
	if err != nil {
		return err
	}
	if q.room == nil {
		q.room = admit.NewQuota(maxQueuedBytes, 1)
	}
	claim := admit.Claim{Tenant: call.By.Key, Cost: int64(size + callOverhead)}
	if q.room.Take(&claim) != nil {
		return memory.Errorf(memory.Overloaded, "this key has too many calls waiting at the control group; try again shortly")
	}
	q.calls = append(q.calls, queuedCall{vetted, claim, reply})
	return nil
}

// AddReport queues a node's news in place of any earlier.
func (q *Queue) AddReport(news wire.NodeReport) {
	news.Leads = news.Leads[:min(len(news.Leads), maxReportedShards)]
	if len(news.Address) > maxAddressBytes {
		news.Address = ""
	}
	if i := slices.IndexFunc(q.reports, func(r wire.NodeReport) bool { return r.Node == news.Node }); i >= 0 {
		q.reports[i] = news
	} else {
		q.reports = append(q.reports, news)
	}
}

// Len returns the number of calls and reports that wait.
func (q *Queue) Len() int { return len(q.calls) + len(q.reports) }

// Full reports whether enough calls wait to fill a command.
func (q *Queue) Full() bool { return len(q.calls) > 0 && q.room.Held() >= commandBytes }

// Fill moves the oldest reports and calls into a command that will follow the
// machine's state, and returns whom to answer for each of its calls.
func (q *Queue) Fill(cmd *wire.Command, m *Machine) (replies []func(wire.Reply)) {
	for i, result := range cmd.Tasks {
		cmd.Tasks[i].Problem = result.Problem[:min(len(result.Problem), maxProblemBytes)]
	}
	for size := 0; len(q.reports) > 0 && size < commandBytes; q.reports = q.reports[1:] {
		cmd.Reports, size = append(cmd.Reports, q.reports[0]), size+len(wire.JSON(q.reports[0]))
	}
	if cmd.Tick {
		m.restate(cmd)
		replies = slices.Repeat([]func(wire.Reply){func(wire.Reply) {}}, len(cmd.Calls))
	}
	leases := m.leases.Forecast()
	for size := 0; len(q.calls) > 0 && size < commandBytes; {
		next := q.pop()
		if size += int(next.claim.Cost); m.cluster == nil {
			next.reply(refuse(errUnfounded))
		} else if err := m.makeRoom(&next.call, leases); err != nil {
			next.reply(wire.Reply{Err: err, Unlogged: true})
		} else {
			cmd.Calls, replies = append(cmd.Calls, next.call), append(replies, next.reply)
		}
	}
	return replies
}

// Drain empties the queue, and returns whom to answer.
func (q *Queue) Drain() (replies []func(wire.Reply)) {
	for _, queued := range q.calls {
		replies = append(replies, queued.reply)
	}
	*q = Queue{}
	return replies
}

func (q *Queue) pop() queuedCall {
	next := q.calls[0]
	q.calls[0], q.calls = queuedCall{}, q.calls[1:]
	q.room.Release(&next.claim)
	return next
}
