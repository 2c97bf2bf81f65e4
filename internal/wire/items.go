package wire

import "github.com/lanternway/lethe/internal/base/memory"

// An item is a name of a source, an ancestor or a basis, a name in a guard, or a field's name or a value in a filter.
// It may take two bytes to send, but ItemBytes to hold, and the work on a request grows with its items.
// Each list has a limit of its own, but a request may have thousands of lists.
const (
	MaxItems  = 256 << 10
	ItemBytes = 64
)

// CheckItems refuses a request that has too many in all.
func CheckItems(ops []Op, guard *Guard) *memory.Error {
	if items := CountItems(ops, guard); items > MaxItems {
		return memory.Errorf(memory.TooLarge, "the request's filters, sources, ancestors and guard have %d values and names in all; "+
			"the limit is %d, so send fewer at a time", items, MaxItems)
	}
	return nil
}

// CountItems counts a request's. Its guard may be nil, and its filters need not be valid.
func CountItems(ops []Op, guard *Guard) (items int) {
	for i := range ops {
		op := &ops[i]
		items += len(op.Sources) + len(op.Ancestors) + len(op.BasedOn) + memory.CountItems(op.Filter)
	}
	if guard == nil {
		return items
	}
	for i := range guard.Reads {
		items += 1 + len(guard.Reads[i].Ancestors)
	}
	return items + len(guard.Deletes)
}
