package standin

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lethe/client"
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

	mu      sync.Mutex
	waiting []observation
	upTo    moment // all that ended before this and arrived in time has been judged
	ledgers map[int]*ledger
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

	Violations [5]int64    `json:"violations"` // of P1 to P5
	Examples   []violation `json:"examples"`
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

func appendFew(list []violation, more ...violation) []violation {
	return append(list, more[:min(len(more), maxExamples-len(list))]...)
}

func (v *Verdict) note(wrong *violation) {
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

// catchUp judges what had ended by the given time.
func (j *judge) catchUp(upTo moment, p *plan) {
	j.inbox.Lock()
	arrived := j.inbox.arrived
	j.inbox.arrived = nil
	j.inbox.Unlock()

	j.mu.Lock()
	defer j.mu.Unlock()
	var due []*observation
	all := slices.Concat(j.waiting, arrived)
	j.waiting = make([]observation, 0, len(all))
	for i := range all {
		if all[i].Ended < upTo {
			due = append(due, &all[i])
		} else {
			j.waiting = append(j.waiting, all[i])
		}
	}
	slices.SortFunc(due, func(a, b *observation) int { return cmp.Compare(a.Ended, b.Ended) })
	for _, o := range due {
		j.count(o, p)
		j.blame(o.Owner, j.check(o, p))
	}
	j.upTo = upTo
}

func (j *judge) check(o *observation, p *plan) *violation {
	l := j.ledger(o.Owner)
	switch {
	case o.Code != "" && o.Code != client.ErrOutcomeUnknown && o.Operation == put:
		return l.notSaved(o.ID)
	case o.Code != "":
		return nil
	case o.Version < p.Floor && p.RaisedAt < max(o.Sent, o.ValidUntil):
		return broken(4, "version %d was served after the floor had risen to %d", o.Version, p.Floor)
	case o.Garbled:
		return errGarbled
	case o.Operation == put:
		return l.saved(o.Shown[0], o)
	case o.Operation == get:
		return l.got(o)
	}
	return l.listed(o, fromTheTop)
}

var errGarbled = broken(3, "a read returned a name or a value that nobody wrote")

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
	if o.Operation != put && !o.First && o.Latency > readGoal {
		v.Slow++
	}
	next, _ := slices.BinarySearch(p.Stretches, o.Ended-o.Latency)
	for len(j.tallies) < max(next, 1) {
		j.tallies = append(j.tallies, newTally())
	}
	j.tallies[max(next-1, 0)].add(o)
}

func (j *judge) ledger(owner int) *ledger {
	if j.ledgers[owner] == nil {
		if j.ledgers == nil {
			j.ledgers = map[int]*ledger{}
		}
		j.ledgers[owner] = new(ledger)
	}
	return j.ledgers[owner]
}

func (j *judge) blame(owner int, wrong *violation) {
	if wrong != nil {
		j.verdict.note(&violation{wrong.Promise, fmt.Sprintf("owner %d: %s", owner, wrong.What)})
	}
}

// amend lets the judge's own crew use an owner's ledger.
func (j *judge) amend(owner int, use func(*ledger) *violation) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.blame(owner, use(j.ledger(owner)))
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
