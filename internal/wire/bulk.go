package wire

import "slices"

// Past these, a batch of puts is bulk work.
const (
	fewPuts     = 10
	fewPutBytes = 64 << 10
)

// Bulk reports whether a request is an import, or a large batch of nothing but puts. Such
// work may be slowed for a replica that lags.
func Bulk(ops []Op) bool {
	bytes := 0
	for i := range ops {
		if ops[i].Kind != Put {
			return false
		}
		bytes += len(ops[i].Value)
	}
	return len(ops) > fewPuts || len(ops) > 1 && bytes > fewPutBytes || slices.ContainsFunc(ops, func(op Op) bool { return op.Line != nil })
}
