package workload

import (
	"fmt"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// A Courier makes the calls of a transfer.
type Courier interface {
	// Do runs a put, an erase or a get, and returns the value that a get found.
	Do(owner string, op wire.Op) (found string, _ error)
	// Export keeps an owner's export, and Import sends one of its lines to any owner.
	Export(owner string) error
	Import(owner, key string) (wire.Verdict, error)
	Now() check.Time
}

// Transfer saves a few records for a new owner and exports them. It then imports
// the lines again and again, there or at a second owner, between rewrites and erases.
// Under another name a line is judged as one from another cluster.
func (p *Process) Transfer(r *Releases, owner string, c Courier) *check.Transfer {
	from := r.aliases(memory.Name{Owner: owner, Key: "k"}, p.Version).usual.Owner
	t := &check.Transfer{Owner: from, Exported: p.oneIn(3)}
	if !t.Exported {
		t.Owner += "copy"
	}
	lines := transferLines()
	for _, line := range lines {
		if _, err := c.Do(from, line); err != nil {
			return t
		}
		t.Lines = append(t.Lines, check.OpOf(&line))
	}
	if c.Export(from) != nil {
		return t
	}

	held := make([]bool, len(lines)) // the owner has had the line's record
	for n := range 24 {
		i := p.rng.IntN(len(lines))
		op, imports := wire.Op{Kind: wire.Get, Namespace: lines[i].Namespace, Key: lines[i].Key}, false
		switch draw := p.rng.IntN(20); {
		case n == 0:
			op.Kind, op.Key = wire.EraseKey, "another"
		case n == 1 || draw < 9:
			op, imports, held[i] = lines[i], true, true
		case draw < 12 && (held[i] || t.Exported):
			op.Kind, op.Value, op.Ancestors = wire.Put, fmt.Append(nil, 100+n), lines[i].Sources // so that the same erases cover it
			op.Lifetime = [...]memory.Lifetime{{TTL: time.Microsecond}, lines[i].Lifetime}[p.rng.IntN(2)]
		case draw == 12:
			op.Kind = wire.EraseKey
		case draw == 13:
			op.Kind, op.Key = wire.EraseNamespace, ""
		case draw == 14 && p.oneIn(2):
			op = wire.Op{Kind: wire.EraseOwner}
		}
		step := check.TransferStep{Op: check.OpOf(&op)}
		var err error
		if imports {
			step.Verdict, err = c.Import(t.Owner, op.Key)
		} else {
			step.Found, err = c.Do(t.Owner, op)
		}
		if err != nil {
			break
		}
		step.At = c.Now()
		t.Steps = append(t.Steps, step)
	}
	return t
}

// transferLines lie in namespaces that no re-key or policy aims at. The last is derived from the first.
func transferLines() (lines []wire.Op) {
	for i, label := range []string{"shipped", "shipped", "shipped too", "shipped last"} {
		lines = append(lines, wire.Op{
			Kind: wire.Put, Namespace: memory.NewNamespace(label), Key: fmt.Sprint("line", i),
			Value: fmt.Append(nil, i), Lifetime: memory.Lifetime{Deadline: memory.UntilErased},
		})
	}
	lines[3].Sources = []memory.Source{{Namespace: lines[0].Namespace, Key: lines[0].Key}}
	return lines
}
