package drill

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/workload"
	"github.com/lanternway/lethe/internal/wire"
)

// routeFunc is a store that a test makes up.
type routeFunc func(stamp func()) ([]check.Result, error)

func (f routeFunc) send(_ context.Context, _ *workload.Call, stamp func()) ([]check.Result, error) {
	return f(stamp)
}
func (routeFunc) close() {}

func TestWriteOfAKilledWorkerIsUnknown(t *testing.T) {
	var pipe bytes.Buffer
	var atDeath int
	w := &worker{out: json.NewEncoder(&pipe)}
	w.clock, w.process = newClock(), workload.New(workload.Config{}).Process("app", 1)
	w.record = func(serial int, call check.Call) { w.tell(news{Serial: serial, Call: &call}) }
	w.route = routeFunc(func(stamp func()) ([]check.Result, error) {
		atDeath = pipe.Len()
		stamp()
		return []check.Result{{Revision: 1}}, nil
	})
	for i := range 2 {
		w.do(t.Context(), func(p *workload.Process) *workload.Call { return p.Load(&workload.Releases{}, i) })
	}

	pipe.Truncate(atDeath + 10) // the second put's outcome is cut short
	var l ledger
	new(member).listen(&pipe, &l)
	calls := l.close().Calls
	if len(calls) != 2 || calls[0].Err != "" || calls[1].Err != memory.OutcomeUnknown || calls[1].End != check.Never {
		t.Errorf("the ledger has %+v", calls)
	}
}

func TestARenewalIsRecordedBeforeItIsSent(t *testing.T) {
	for _, renews := range []bool{true, false} {
		recorded := 0
		c := caller{clock: newClock(), process: workload.New(workload.Config{}).Process("app", 1), record: func(int, check.Call) { recorded++ }}
		c.route = routeFunc(func(func()) ([]check.Result, error) {
			if (recorded == 1) != renews {
				t.Errorf("a read that renews (%t) was recorded %d times before it was sent", renews, recorded)
			}
			return nil, memory.Errorf(memory.Unavailable, "down")
		})
		c.do(t.Context(), func(*workload.Process) *workload.Call {
			return &workload.Call{Owner: "ana", Ops: []wire.Op{{Kind: wire.Get, Key: "k", Renew: renews}}}
		})
	}
}

func TestARenewalOfAKilledWorkerEndsWithIt(t *testing.T) {
	begun := check.Call{Ops: []check.Op{{Kind: wire.Get, Renew: true}}, Start: -1, End: check.Never, Err: memory.OutcomeUnknown}
	l := ledger{clock: newClock()}
	before := l.clock.now()
	new(member).listen(bytes.NewReader(wire.JSON(news{Call: &begun})), &l)
	if calls := l.close().Calls; len(calls) != 1 || calls[0].End < before || calls[0].End > l.clock.now() || calls[0].Err == "" {
		t.Errorf("the ledger has %+v", calls)
	}
}

func TestOutages(t *testing.T) {
	call := func(process, owner string, kind wire.OpKind, start, end check.Time, code memory.Code) check.Call {
		return check.Call{Process: process, Owner: owner, Ops: []check.Op{{Kind: kind}}, Start: start, End: end, Err: code}
	}
	o := outagesOf(&check.History{
		Faults: []check.Fault{{Kind: check.ProcessPaused, Target: "paused", Start: 10, End: 900}},
		Calls: []check.Call{
			call("paused", "c", wire.Get, 5, 950, memory.Unavailable),
			// Writes wait from 100 to 170, although a read is served between.
			call("app", "a", wire.Put, 100, 140, memory.OutcomeUnknown),
			call("app", "a", wire.Put, 130, 170, memory.RevisionMismatch),
			call("app", "a", wire.Get, 135, 136, ""),
			// One slow call is no outage while others get through.
			call("app", "b", wire.Get, 300, 500, ""),
			call("app", "b", wire.Get, 305, 310, ""),
		},
	})
	for _, want := range []struct {
		span
		longest time.Duration
		failed  int
	}{{span{0, 50}, 0, 0}, {span{110, 120}, 70 * time.Microsecond, 1}, {span{290, 600}, 10 * time.Microsecond, 0}} {
		if longest, failed := o.during(want.span); longest != want.longest || failed != want.failed {
			t.Errorf("during %v: %v unserved and %d failed, want %v and %d", want.span, longest, failed, want.longest, want.failed)
		}
	}
}

func TestLedgerKeepsThePollsAroundAChange(t *testing.T) {
	var l ledger
	for i, state := range []wire.FloorState{wire.Draining, wire.Draining, wire.Draining, wire.Draining, wire.Fencing, wire.Raised} {
		l.addStep(check.Step{Start: check.Time(i), Call: raising(2, false), Reply: wire.Reply{Floor: &wire.FloorStatus{State: state}}})
	}
	l.close()
	var kept []check.Time
	for _, step := range l.close().Steps {
		kept = append(kept, step.Start)
	}
	if !slices.Equal(kept, []check.Time{0, 3, 4, 5}) {
		t.Errorf("the next round has the steps %v", kept)
	}
}

func TestUntestedPromiseFails(t *testing.T) {
	for _, untested := range check.Promises {
		r := Report{judged: check.Report{Tested: map[check.Promise]int{}}}
		for _, p := range check.Promises {
			r.judged.Tested[p] = 1
		}
		r.judged.Tested[untested] = 0
		if r.conclude(nil, 0); r.Passed {
			t.Errorf("the drill passed with no case of %s", untested)
		}
	}
}

func TestReadInput(t *testing.T) {
	line := func(key string) string {
		return fmt.Sprintf(`{"owner":"o","namespace":[],"key":%q,"value":1}`+"\n", key)
	}
	longest := line(strings.Repeat("k", memory.MaxNameBytes))
	for _, test := range []struct {
		text                    string
		limit, records, leftOut int
		err                     string
	}{
		{text: line("a") + longest + line("b"), records: 2, leftOut: 1},
		{text: line("a") + line("b"), limit: 1, records: 1},
		{text: line("a") + "\n{", err: "line 3"},
		{text: line(""), err: "line 1"},
		{text: longest, err: "too near a size limit"},
		{text: "\n", err: "no records"},
	} {
		records, leftOut, err := ReadInput(strings.NewReader(test.text), test.limit)
		if len(records) != test.records || leftOut != test.leftOut || (err == nil) != (test.err == "") || err != nil && !strings.Contains(err.Error(), test.err) {
			t.Errorf("%.60q: %d records, %d left out, error %v", test.text, len(records), leftOut, err)
		}
	}
}
