package check

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// The hard cases of closings.
const (
	ClosedToAnotherName Case = "writes refused under another name than the one that was closed"
	ClosingOvertookPut  Case = "writes refused by a closing that was not yet confirmed"
	ClosingKept         Case = "erases that left a longer closing as it was"
	ClosingRanOut       Case = "writes after a closing had run out"
	Reopened            Case = "closings ended by a reopening"
)

// ClosingCases lists them in order.
var ClosingCases = []Case{ClosedToAnotherName, ClosingOvertookPut, ClosingKept, ClosingRanOut, Reopened}

// A Knock is one call for an owner with at most one record: an erase of the owner, a reopening,
// a get, or a write. A line of an import counts as a Put.
type Knock struct {
	Kind       wire.OpKind
	Owner      string // the name that it went by
	Start, End Time
	Err        memory.Code

	Value                 string // saved or found
	CloseFor              time.Duration
	ErasedAt, ClosedUntil Time
	Beside                *Knock // a write that was sent together with this erase
}

// A door is what is known of the owner between two knocks.
type door struct {
	values      []string // that the record can have; an empty one for no record
	closedUntil Time     // zero once a write has shown that it is over
	closedAs    string
}

// JudgeClosings takes the knocks of one caller, in order and all settled. So a closed owner saves
// nothing, an open one saves all, and only time or a reopening ends a closing.
func JudgeClosings(knocks []Knock) *Report {
	j, d := &judge{}, door{values: []string{""}}
	j.report.Add(&Report{Calls: len(knocks)})
	for n := range knocks {
		if k := &knocks[n]; !d.explains(k, j) {
			j.violate(k.End, []Promise{Saved, Gone}, "call %d for an owner that was closed until %d, and had %q, went wrong: %+v", n+1, d.closedUntil, d.values, *k)
			break
		}
	}
	return &j.report
}

func (d *door) explains(k *Knock, j *judge) bool {
	switch {
	case k.Kind == wire.Get:
		return k.Err == "" && d.narrow(func(value string) bool { return value == k.Value })
	case k.Kind == wire.ReopenOwner:
		if d.mustRefuse(k) {
			j.test(Saved, Reopened)
		}
		d.closedUntil = 0
		return k.Err == ""
	case k.Kind == wire.EraseOwner:
		return k.Err == "" && d.explainsErase(k, j)
	case k.Err == memory.OwnerClosed:
		if k.Owner != d.closedAs {
			j.test(Gone, ClosedToAnotherName)
		}
		return d.mayRefuse(k)
	case d.mustRefuse(k):
		return false
	case d.closedUntil != 0:
		j.test(Saved, ClosingRanOut)
	}
	if d.closedUntil = 0; k.Kind == wire.Put {
		d.values = []string{k.Value}
	}
	return d.narrow(func(value string) bool { return (value == "") == (k.Err == memory.NotFound) })
}

// narrow keeps the values that fit an answer, and reports whether any does.
func (d *door) narrow(fits func(value string) bool) bool {
	d.values = slices.DeleteFunc(d.values, func(value string) bool { return !fits(value) })
	return len(d.values) > 0
}

func (d *door) mayRefuse(k *Knock) bool  { return k.Start.plus(-clockError) < d.closedUntil }
func (d *door) mustRefuse(k *Knock) bool { return k.End.plus(clockError) < d.closedUntil }

func (d *door) explainsErase(k *Knock, j *judge) bool {
	if put := k.Beside; put != nil {
		switch refused := put.Err == memory.OwnerClosed; {
		case !refused && d.mustRefuse(put), refused && !d.mayRefuse(put) && k.CloseFor == 0:
			return false
		case refused && !d.mayRefuse(put):
			j.test(Gone, ClosingOvertookPut)
		}
	}
	asked := k.ErasedAt + Time(k.CloseFor.Microseconds())
	want := max(d.closedUntil, asked)
	if want > asked {
		j.test(Gone, ClosingKept)
	} else if d.closedAs = k.Owner; k.CloseFor == 0 {
		want = 0
	}
	if k.ClosedUntil != want {
		return false
	}
	d.values, d.closedUntil = []string{""}, want
	if put := k.Beside; put != nil && put.Err == "" && !d.mustRefuse(put) { // so it may have come second
		d.values = append(d.values, put.Value)
	}
	return slices.IsSorted([]Time{k.Start.plus(-clockError), k.ErasedAt, k.End.plus(clockError)})
}
