package barrier

import (
	"cmp"
	"iter"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
)

// maxBatchBytes ends a batch of large rows before it has its number of rows.
const maxBatchBytes = 1 << 20

// A budget bounds the work of one log entry. It counts only what all replicas
// see alike, so they all stop at the same row.
type budget struct{ allowed, rows, bytes, skipped, questions int }

// Allow starts a batch of at most this many rows.
func (v *View) Allow(rows int) {
	v.budget = budget{allowed: v.budget.rows + rows, rows: v.budget.rows}
}

// Worked returns the number of rows that the View's batches have worked on.
func (v *View) Worked() int { return v.budget.rows }

// LooksPerRow is how many rows can be looked at for the cost of moving one.
const LooksPerRow = 8

// Skip lowers the price of the row being visited, which has only been looked at.
func (v *View) Skip() {
	if v.budget.skipped++; v.budget.skipped%LooksPerRow != 0 {
		v.budget.rows--
	}
}

// A row's proof asks the evidence about every name that it and its ancestors have had.
const (
	questionsPerRow    = 64 // that cost as much as moving one
	questionsPerLookup = 8
)

// RowsBeforeProof is the most that a batch is charged before it proves an owner's first row.
// One that is allowed no more than that may stand still.
const RowsBeforeProof = (erase.MostInMemory + 1) / questionsPerRow

func (v *View) chargeQuestion(lookedUp bool) {
	if v.budget.questions++; lookedUp {
		v.budget.questions += questionsPerLookup
	}
	v.budget.rows += v.budget.questions / questionsPerRow
	v.budget.questions %= questionsPerRow
}

func (v *View) spent() bool {
	return v.budget.rows >= v.budget.allowed || v.budget.bytes >= maxBatchBytes || v.err != nil
}

// Visit visits rows while the batch lasts. It returns the revision to go on
// from, or zero after the last row.
func (v *View) Visit(rows iter.Seq[*Row], visit func(*Row)) (next uint64) {
	bytes := v.budget.bytes
	for row := range rows {
		// The row has been read, but it is not on this batch's bill until visited.
		read := v.budget.bytes
		if v.budget.bytes = bytes; v.spent() {
			return row.revision
		}
		v.budget.bytes = read
		visit(row)
		v.budget.rows++
		bytes = v.budget.bytes
	}
	return 0
}

// A Cursor is where a pass over a shard goes on. The zero Cursor is the start.
type Cursor struct {
	Place    memory.Hash `json:"place"`
	Revision uint64      `json:"revision"` // the next row, or zero for the owner's newest
}

// Pass runs one batch of a pass over the shard's owners, and reports whether it
// reached the end. Its visit returns what Visit does.
func (v *View) Pass(at *Cursor, visit func(o *Owner, from uint64) (next uint64)) (done bool) {
	for o := range v.Owners(at.Place) {
		if o.place != at.Place {
			*at = Cursor{Place: o.place}
		}
		if v.spent() {
			return false
		}
		before := v.budget.rows
		if at.Revision = visit(o, cmp.Or(at.Revision, Newest)); at.Revision != 0 {
			return false
		}
		v.budget.rows = max(v.budget.rows, before+1) // an owner without rows is work too
	}
	*at = Cursor{}
	return true
}
