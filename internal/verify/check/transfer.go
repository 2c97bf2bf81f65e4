package check

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// The hard cases of a Transfer.
const (
	ImportedOnce       Case = "lines saved beside erases of other records"
	ImportAfterErase   Case = "lines imported after an erase that covers them"
	ImportAfterRewrite Case = "lines imported after their record was rewritten or had expired"
)

// TransferCases lists them in order.
var TransferCases = []Case{ImportedOnce, ImportAfterErase, ImportAfterRewrite}

// A Transfer is an export, and what one caller then did to one owner, a call at a
// time. It ends before the first call that failed.
type Transfer struct {
	Owner    string
	Lines    []Op // the puts that the export holds
	Exported bool // the owner is the one that it was made of
	Steps    []TransferStep
}

// A TransferStep is a put, an erase, a get, or the import of a line. An owner's
// erases cover no line until it has had an import.
type TransferStep struct {
	Op
	At      Time
	Verdict wire.Verdict // of an import
	Found   string       // the value that a get returned
}

// A fate is what has become of a line's record at the importing owner.
type fate struct {
	verdict wire.Verdict // that an import must get
	values  []string     // that a get may return; the empty one stands for none
}

// JudgeTransfer holds a transfer to the rule that an import saves each line once,
// revives nothing and undoes no write.
func JudgeTransfer(t *Transfer) *Report {
	j := &judge{}
	j.report.Add(&Report{Calls: len(t.Steps)})
	fates, erases := make([]fate, len(t.Lines)), 0
	for i, line := range t.Lines {
		if fates[i] = (fate{wire.LineSaved, []string{""}}); t.Exported {
			fates[i] = fate{wire.LineUnchanged, []string{line.Value}}
		}
	}
	for n, step := range t.Steps {
		if step.Kind.Erases() {
			erases++
		}
		for i, line := range t.Lines {
			switch f := &fates[i]; {
			case step.Kind.Erases() && step.erasesLine(&line):
				*f = fate{wire.LineErased, []string{""}}
			case step.Namespace != line.Namespace || step.Key != line.Key || step.Kind.Erases():
			case step.Verdict != "":
				j.judgeLine(t, n, f, erases > 0)
			case step.Kind == wire.Put:
				if f.values = []string{step.Value}; step.TTL != 0 {
					f.values = append(f.values, "")
				}
				if f.verdict != wire.LineErased {
					f.verdict = wire.LineChanged
				}
			case !slices.Contains(f.values, step.Found):
				j.violate(step.At, []Promise{Gone, Linearizable}, "step %d of the transfer to %s read %q, not one of %q", n+1, t.Owner, step.Found, f.values)
			}
		}
	}
	return &j.report
}

func (s *TransferStep) erasesLine(line *Op) bool {
	return slices.ContainsFunc(append([]memory.Source{{Namespace: line.Namespace, Key: line.Key}}, line.Sources...), func(name memory.Source) bool {
		return s.Kind == wire.EraseOwner || s.Kind == wire.EraseNamespace && s.Namespace.Covers(name.Namespace) ||
			s.Namespace == name.Namespace && s.Key == name.Key
	})
}

func (j *judge) judgeLine(t *Transfer, n int, f *fate, afterErase bool) {
	step, promise := &t.Steps[n], Gone
	switch f.verdict {
	case wire.LineErased:
		j.test(Gone, ImportAfterErase)
	case wire.LineChanged:
		j.test(Gone, ImportAfterRewrite)
	default:
		if promise = Saved; afterErase && f.verdict == wire.LineSaved {
			j.test(Saved, ImportedOnce)
		}
	}
	if step.Verdict != f.verdict {
		j.violate(step.At, []Promise{promise}, "step %d of the transfer to %s found its line %s, not %s", n+1, t.Owner, step.Verdict, f.verdict)
	}
	if f.verdict == wire.LineSaved {
		*f = fate{wire.LineUnchanged, []string{step.Value}}
	}
}
