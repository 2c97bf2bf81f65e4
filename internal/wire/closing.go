package wire

// A sender cannot know whether its erase will apply before or after the shard's fence. So it asks for
// a closing in the key, which an owner's erase does not otherwise use, and which store version 6 ignores.
const closingKey = "close"

// ClosingErase erases an owner, and closes it if the shard has memory.ClosedOwners. A bare EraseOwner only clears.
func ClosingErase() Op { return Op{Kind: EraseOwner, Key: closingKey} }

// Closes reports whether the operation is a ClosingErase.
func (op *Op) Closes() bool { return op.Kind == EraseOwner && op.Key == closingKey }

// Reopens reports whether the request reopens its owner.
func (r *Request) Reopens() bool {
	return r.has(func(op *Op) bool { return op.Kind == ReopenOwner })
}

// EraseFacts are what an erase reports about itself. Below memory.ClosedOwners it reports none.
type EraseFacts uint8

// The facts. An erase has neither of the first two if it gave up its search among dead rows.
const (
	FoundSome    EraseFacts = 1 << iota // a live record was in its scope
	FoundNone                           // none was
	LeftClosed                          // the owner is closed after this erase of the owner
	AskedToClose                        // it was a ClosingErase
)

// Has reports whether a fact is among them.
func (f EraseFacts) Has(fact EraseFacts) bool { return f&fact != 0 }

// SetEraseFacts uses the Report, which an erase otherwise lacks.
func (r *Result) SetEraseFacts(facts EraseFacts) { r.Report = []byte{byte(facts)} }

// EraseFacts returns those of an erase, and whether it has reported any.
func (r *Result) EraseFacts() (facts EraseFacts, reported bool) {
	if len(r.Report) != 1 {
		return 0, false
	}
	return EraseFacts(r.Report[0]), true
}
