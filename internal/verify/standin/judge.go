package standin

import (
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/verify/ledger"
)

// judgeAfter is how long an observation waits for the earlier ones that are still
// on their way from other machines.
const judgeAfter = 2 * time.Second

// A judge checks the answers about one crew's share of the owners, in the order
// of their ends. It is safe for concurrent use.
type judge struct {
	inbox struct {
		sync.Mutex
		arrived []observation
	}

	// Only catchUp uses these two.
	waiting []observation
	upTo    moment // all that ended before this and arrived in time has been judged

	mu      sync.Mutex
	ledgers map[int]*ledger.Ledger
	verdict Verdict
	tallies []*tally // by stretch
}

// A Verdict is what judges have seen so far.
type Verdict struct {
	Judged int64 `json:"judged"`
	// Late observations reached their judge after later ones had been judged.
	// They were checked, but those were not checked against them.
	Late   int64 `json:"late"`
	Failed int64 `json:"failed"`
	Slow   int64 `json:"slow"`   // reads over the goal
	Fenced int64 `json:"fenced"` // the straggler's calls that got below_floor

	Violations [5]int64           `json:"violations"` // of P1 to P5
	Examples   []ledger.Violation `json:"examples"`
}

const maxExamples = 10

func (v *Verdict) add(other *Verdict) {
	v.Judged, v.Late, v.Failed = v.Judged+other.Judged, v.Late+other.Late, v.Failed+other.Failed
	v.Slow, v.Fenced = v.Slow+other.Slow, v.Fenced+other.Fenced
	for i, count := range other.Violations {
		v.Violations[i] += count
	}
	v.Examples = appendFew(v.Examples, other.Examples...)
}

func appendFew(list []ledger.Violation, more ...ledger.Violation) []ledger.Violation {
	return append(list, more[:min(len(more), maxExamples-len(list))]...)
}

func (v *Verdict) note(wrong *ledger.Violation) {
	v.Violations[wrong.Promise-1]++
	v.Examples = appendFew(v.Examples, *wrong)
}

func (v *Verdict) wrong() (count int64) {
	for _, n := range v.Violations {
		count += n
	}
	return count
}

func (j *judge) receive(p parcel) {
	j.inbox.Lock()
	defer j.inbox.Unlock()
	j.inbox.arrived = append(j.inbox.arrived, p...)
}

// catchUp judges what had ended by the given time. One goroutine calls it.
func (j *judge) catchUp(upTo moment, p *plan) {
	j.inbox.Lock()
	arrived := j.inbox.arrived
	j.inbox.arrived = nil
	j.inbox.Unlock()

	var due []*observation
	due, j.waiting = ledger.Due(append(j.waiting, arrived...), upTo)
	// A backlog must not keep the crew from its workers, or from the director.
	for few := range slices.Chunk(due, 256) {
		j.mu.Lock()
		for _, o := range few {
			j.count(o, p)
			j.blame(o.Owner, j.check(o, p))
		}
		j.mu.Unlock()
	}
	j.upTo = upTo
}

func (j *judge) check(o *observation, p *plan) *ledger.Violation {
	if o.Code == "" && o.Version < p.Floor && p.RaisedAt < max(o.Sent, o.ValidUntil) {
		return ledger.Broken(4, "version %d was served after the floor had risen to %d", o.Version, p.Floor)
	}
	return j.ledgerOf(o.Owner).Judge(&o.Call)
}

func (j *judge) count(o *observation, p *plan) {
	v := &j.verdict
	if v.Judged++; o.Ended < j.upTo {
		v.Late++
	}
	if o.Straggler { // its calls are meant to be slow, and to fail
		if o.Code == client.ErrBelowFloor {
			v.Fenced++
		}
		return
	}
	if o.Code != "" {
		v.Failed++
	}
	if o.Operation != ledger.Put && !o.First && o.Latency > readGoal {
		v.Slow++
	}
	j.tally(o, p)
}

// echoed takes an echo of this crew's own workers.
func (j *judge) echoed(o *observation, p *plan) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if !o.Straggler {
		j.tally(o, p)
	}
}

func (j *judge) tally(o *observation, p *plan) {
	next, _ := slices.BinarySearch(p.Stretches, o.Ended-o.Latency)
	for len(j.tallies) < max(next, 1) {
		j.tallies = append(j.tallies, newTally())
	}
	j.tallies[max(next-1, 0)].add(o)
}

func (j *judge) ledgerOf(owner int) *ledger.Ledger {
	if j.ledgers[owner] == nil {
		if j.ledgers == nil {
			j.ledgers = map[int]*ledger.Ledger{}
		}
		j.ledgers[owner] = &ledger.Ledger{Lifetime: lifeUnderTest}
	}
	return j.ledgers[owner]
}

func (j *judge) blame(owner int, wrong *ledger.Violation) {
	if wrong != nil {
		j.verdict.note(ledger.Broken(wrong.Promise, "owner %d: %s", owner, wrong.What))
	}
}

// amend lets the judge's own crew use an owner's ledger.
func (j *judge) amend(owner int, use func(*ledger.Ledger) *ledger.Violation) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.blame(owner, use(j.ledgerOf(owner)))
}

// account fills in the judge's part of a crew's account.
func (j *judge) account(a *account, withTallies bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	a.Verdict.add(&j.verdict)
	if withTallies {
		for _, t := range j.tallies {
			a.Tallies = append(a.Tallies, t.export())
		}
	}
}
