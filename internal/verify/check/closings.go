package check

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// The hard cases of closings.
const (
	ClosedToAnotherName Case = "writes refused under another name than the one that was closed"
	ClearedWhileClosed  Case = "clearings that left an owner closed"
	Reopened            Case = "closings ended by a reopening"
	ClosedThoughGiven   Case = "writes refused under a closed name that a re-key had given away"
)

// ClosingCases lists them in order.
var ClosingCases = []Case{ClosedToAnotherName, ClearedWhileClosed, Reopened, ClosedThoughGiven}

// A Knock is one call for an owner with at most one record: an erase, a reopening, a get or a write.
type Knock struct {
	Kind   wire.OpKind
	Closes bool   // it is an erase that asks for that
	Line   bool   // it is a put by an import
	Owner  string // the name that it went by
	Given  bool   // a re-key has given that name to another owner since the first knock
	End    Time
	Err    memory.Code

	Value   string // sent or found
	Verdict wire.Verdict
	// An erase has reported its facts if its shard had store floor 7.
	Reported bool
	Facts    wire.EraseFacts
}

// A door is what is known of the owner between two knocks.
type door struct {
	value    string // empty if there is no record
	closedAs string // empty if the owner is open
	fenced   bool   // its shard has shown that it has store floor 7
}

// JudgeClosings takes the knocks of one caller, in order and all settled. A closed owner must save nothing,
// an open one everything, only a reopening may end a closing, and an erase must say what it has found.
func JudgeClosings(knocks []Knock) *Report {
	var j judge
	var d door
	j.report.Add(&Report{Calls: len(knocks)})
	for n := range knocks {
		before, k := d, &knocks[n]
		if !d.explains(k, &j) {
			j.violate(k.End, []Promise{Saved, Gone}, "call %d for an owner in the state %+v went wrong: %+v", n+1, before, *k)
			break
		}
	}
	return &j.report
}

func (d *door) closed() bool { return d.closedAs != "" }

func (d *door) explains(k *Knock, j *judge) bool {
	switch {
	case k.Kind == wire.Get:
		return k.Err == "" && k.Value == d.value
	case k.Kind == wire.ReopenOwner:
		return d.explainsReopening(k, j)
	case k.Kind.Erases():
		return k.Err == "" && d.explainsErase(k, j)
	case d.closed():
		if k.Owner != d.closedAs {
			j.test(Gone, ClosedToAnotherName)
		}
		if k.Given {
			j.test(Gone, ClosedThoughGiven)
		}
		if k.Line {
			return k.Err == "" && k.Verdict == wire.LineErased
		}
		return k.Err == memory.OwnerClosed
	case k.Kind == wire.Touch && d.value == "":
		return k.Err == memory.NotFound
	case k.Kind == wire.Put:
		d.value = k.Value
	}
	return k.Err == "" && (!k.Line || k.Verdict == wire.LineSaved)
}

func (d *door) explainsReopening(k *Knock, j *judge) bool {
	if k.Err == memory.NeedsFloor {
		j.test(Fenced, NeededFloor)
		return !d.fenced
	}
	if d.closed() {
		j.test(Saved, Reopened)
	}
	d.closedAs, d.fenced = "", true
	return k.Err == ""
}

func (d *door) explainsErase(k *Knock, j *judge) bool {
	had := d.value != ""
	d.value = ""
	if !k.Reported {
		return !d.fenced
	}
	d.fenced = true
	ofOwner := k.Kind == wire.EraseOwner
	if k.Closes {
		d.closedAs = k.Owner
	} else if ofOwner && d.closed() {
		j.test(Gone, ClearedWhileClosed)
	}
	tellsFinding := k.Facts.Has(wire.FoundSome) == had && k.Facts.Has(wire.FoundNone) != had
	tellsClosing := k.Facts.Has(wire.LeftClosed) == (ofOwner && d.closed())
	return tellsFinding && tellsClosing
}
