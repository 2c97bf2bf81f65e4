package check

import (
	"errors"
	"fmt"
	"strings"
)

// A Promise is something that a history is held to.
type Promise string

// The five promises, and the rule that keeps a store from meeting them by doing nothing.
const (
	Saved          Promise = "P1"
	Gone           Promise = "P2"
	Linearizable   Promise = "P3"
	Fenced         Promise = "P4"
	ProvenRollback Promise = "P5"
	Available      Promise = "live"
)

// Promises lists them in order.
var Promises = []Promise{Saved, Gone, Linearizable, Fenced, ProvenRollback, Available}

// Title returns the promise's name in words.
func (p Promise) Title() string {
	return map[Promise]string{
		Saved: "Saved", Gone: "Gone", Linearizable: "Linearizable",
		Fenced: "Fenced", ProvenRollback: "Proven rollback", Available: "Available",
	}[p]
}

// A Case is a hard situation that a good test must have met.
type Case string

// The hard cases.
const (
	ReadAfterCrash     Case = "writes read back after a crash"
	ReadAfterPowerLoss Case = "writes read back after a power loss"
	NoExpiryRefused    Case = "puts without expiry refused"
	ReadAfterErase     Case = "reads of an erased record"
	GoneWithSource     Case = "reads of a record that went with its source"
	ReadRacingErase    Case = "reads that overlapped an erase of what they returned"
	ReadAfterExpiry    Case = "reads of an expired record"
	ReadInsideWindow   Case = "reads inside an expiry window"
	HiddenByPolicy     Case = "reads of a record that a policy hid"
	ReadAfterLoosening Case = "reads of a hidden record after its policy was loosened"
	UnknownApplied     Case = "unknown outcomes shown to have applied"
	UnknownOpen        Case = "unknown outcomes left open"
	Repeated           Case = "idempotent repeats"
	ConditionHeld      Case = "conditional writes applied"
	ConditionFailed    Case = "conditional writes refused"
	AtomicBatch        Case = "batches of several writes"
	BatchReadFirst     Case = "batch reads that saw the state before their own write"
	ReadNotRepeated    Case = "reads of a repeated batch rightly refused"
	LaterPage          Case = "lists continued from a cursor"
	RewrittenInWalk    Case = "records that a walk showed although they were rewritten before their turn"
	Renewed            Case = "records renewed by a read"
	Searched           Case = "searches with results"
	ReadByOtherName    Case = "records read by another name than they were written by"
	ReadInOtherLayout  Case = "values read in another layout than they were written in"
	EraseDuringRekey   Case = "erases during a re-key"
	EraseByRetiredName Case = "erases by a retired name"
	RetiredRefused     Case = "retired names refused"
	FencedCall         Case = "calls below a raised floor refused"
	NeededFloor        Case = "calls refused below the store floor that they need" // not required, since no call of the workload needs store floor 8
	ProofVerified      Case = "drain proofs verified"
	LiveAfterRollback  Case = "live records read after a rollback"
	GoneAfterRollback  Case = "erased records read after a rollback"
	RollbackRefused    Case = "rollbacks rightly refused"
)

// Cases lists them in order.
var Cases = []Case{
	ReadAfterCrash, ReadAfterPowerLoss, NoExpiryRefused,
	ReadAfterErase, GoneWithSource, ReadRacingErase, ReadAfterExpiry, ReadInsideWindow, HiddenByPolicy, ReadAfterLoosening,
	UnknownApplied, UnknownOpen, Repeated, ConditionHeld, ConditionFailed, AtomicBatch, BatchReadFirst, ReadNotRepeated, LaterPage, Searched,
	RewrittenInWalk, Renewed,
	ReadByOtherName, ReadInOtherLayout, EraseDuringRekey, EraseByRetiredName, RetiredRefused,
	FencedCall, ProofVerified, LiveAfterRollback, GoneAfterRollback, RollbackRefused,
}

// A Violation is one wrong answer.
type Violation struct {
	Promises []Promise `json:"promises"` // those that it breaks
	At       Time      `json:"at"`
	What     string    `json:"what"`
	Evidence []string  `json:"evidence,omitempty"` // the calls that show it
}

func (v Violation) String() string {
	return fmt.Sprintf("%v %s", v.Promises, strings.Join(append([]string{v.What}, v.Evidence...), "\n    "))
}

// maxExamples bounds the violations that a report spells out.
const maxExamples = 20

// A Report is the verdict on one history, or on several that were added up.
// The zero Report is empty and ready for Add.
type Report struct {
	Calls      int             `json:"calls"`
	Tested     map[Promise]int `json:"tested"` // cases that could have broken the promise
	Broken     map[Promise]int `json:"broken"`
	Hard       map[Case]int    `json:"hard_cases"`
	Violations []Violation     `json:"violations"` // the earliest few
}

// Add sums another report into r.
func (r *Report) Add(other *Report) {
	r.Calls += other.Calls
	r.Tested, r.Broken, r.Hard = sum(r.Tested, other.Tested), sum(r.Broken, other.Broken), sum(r.Hard, other.Hard)
	r.Violations = append(r.Violations, other.Violations...)
	r.Violations = r.Violations[:min(len(r.Violations), maxExamples)]
}

func sum[K comparable](total, more map[K]int) map[K]int {
	if total == nil {
		total = map[K]int{}
	}
	for key, n := range more {
		total[key] += n
	}
	return total
}

// Holds reports whether the promise was tested and never broken.
func (r *Report) Holds(p Promise) bool { return r.Tested[p] > 0 && r.Broken[p] == 0 }

// Wrong returns the violations, if there are any. It suits one history of
// many, which need not test every promise.
func (r *Report) Wrong() error {
	var all []error
	for _, v := range r.Violations {
		all = append(all, errors.New(v.String()))
	}
	return errors.Join(all...)
}

// Err returns nil only if every promise holds and each of the given hard cases was met.
func (r *Report) Err(required ...Case) error {
	all := []error{r.Wrong()}
	for _, p := range Promises {
		if r.Tested[p] == 0 {
			all = append(all, fmt.Errorf("nothing tested %s %s", p, p.Title()))
		}
	}
	for _, c := range required {
		if r.Hard[c] == 0 {
			all = append(all, fmt.Errorf("there were no %s", c))
		}
	}
	return errors.Join(all...)
}

// Verdict returns one line on a promise.
func (r *Report) Verdict(p Promise) string {
	verdict := "holds"
	switch {
	case r.Broken[p] > 0:
		verdict = fmt.Sprintf("BROKEN %d times", r.Broken[p])
	case r.Tested[p] == 0:
		verdict = "NOT TESTED"
	}
	return fmt.Sprintf("%-4s %-15s %s (%d cases)", p, p.Title(), verdict, r.Tested[p])
}

// String returns the verdicts, the hard cases and the violations.
func (r *Report) String() string {
	var lines []string
	for _, p := range Promises {
		lines = append(lines, r.Verdict(p))
	}
	for _, c := range Cases {
		lines = append(lines, fmt.Sprintf("%9d %s", r.Hard[c], c))
	}
	for _, c := range nameRefusals {
		if r.Hard[c] > 0 {
			lines = append(lines, fmt.Sprintf("%9d %s", r.Hard[c], c))
		}
	}
	for _, v := range r.Violations {
		lines = append(lines, v.String())
	}
	return strings.Join(lines, "\n")
}
