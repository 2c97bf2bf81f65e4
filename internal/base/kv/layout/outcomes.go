package layout

import (
	"encoding/binary"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// From store version 5 on, most requests with a random id are dated: their key ends with the
// not-after time that all their attempts share. Their windows lie above all others.
const datedWindows = 1 << 41

// DatedRequestBytes is the length of such a key.
const DatedRequestBytes = 1 + 2*numberBytes + 2*hashBytes

// DatedRequest is Request for one of those.
func DatedRequest(window uint64, place, id memory.Hash, notAfter memory.Time) []byte {
	return make(kv.Key, 0, DatedRequestBytes).Byte(RequestSpace).Uint64(datedWindows + window).Bytes(place[:]).Bytes(id[:]).Uint64(uint64(notAfter))
}

// DatedRequests spans a range's part of a window.
func DatedRequests(window uint64, r wire.Range) kv.Span { return Requests(datedWindows+window, r) }

// DatedRequestsAfter spans all windows after one.
func DatedRequestsAfter(window uint64) kv.Span {
	return kv.Span{Start: requests(datedWindows + window + 1), End: kv.Under(kv.In(RequestSpace)).End}
}

// DatedWindowIn returns the window of a DatedRequest, or of the start of a span of them. For any other key it reports false.
func DatedWindowIn(key []byte) (window uint64, ok bool) {
	if len(key) < 1+numberBytes || key[0] != RequestSpace {
		return 0, false
	}
	window = binary.BigEndian.Uint64(key[1:])
	return window - datedWindows, window >= datedWindows
}

// DatedRequestIn takes the rest of a DatedRequest apart.
func DatedRequestIn(key []byte) (place, id memory.Hash, notAfter memory.Time) {
	return hashAt(key, 1+numberBytes), hashAt(key, 1+numberBytes+hashBytes), memory.Time(lastNumber(key))
}

// RangeOfDated undoes DatedRequests.
func RangeOfDated(span kv.Span) wire.Range {
	past := hashAt(span.End, min(1+numberBytes, len(span.End))) // zero after the last place
	return wire.Range{First: hashAt(span.Start, 1+numberBytes).Point(), Last: past.Point() - 1}
}

// How a node keeps dated requests is its own affair.

// OutcomeWindow says which places have outcomes in a window.
func OutcomeWindow(window uint64) []byte { return kv.In(OutcomeSpace).Byte('w').Uint64(window) }

// OutcomeWindows spans those keys.
func OutcomeWindows() kv.Span { return kv.Under(kv.In(OutcomeSpace).Byte('w')) }

func outcomeRuns(window uint64) kv.Key { return kv.In(OutcomeSpace).Byte('r').Uint64(window) }

// OutcomeRun describes a sorted run of a window's outcomes.
func OutcomeRun(window, run uint64) []byte { return outcomeRuns(window).Uint64(run) }

// OutcomeRuns spans those of a window.
func OutcomeRuns(window uint64) kv.Span { return kv.Under(outcomeRuns(window)) }

// OutcomeNumberIn returns the number of an OutcomeWindow or an OutcomeRun.
func OutcomeNumberIn(key []byte) uint64 { return lastNumber(key) }

func outcomeBlocks(window uint64) kv.Key { return kv.In(OutcomeSpace).Byte('b').Uint64(window) }

// OutcomeBlock holds the part of a run that ends with a DatedRequest.
func OutcomeBlock(window, run uint64, last []byte) []byte {
	return outcomeBlocks(window).Uint64(run).Bytes(last)
}

// OutcomeBlocksFrom spans those of a run from a DatedRequest on. It takes the run's OutcomeBlock of no request.
func OutcomeBlocksFrom(run, first []byte) kv.Span {
	return kv.Span{Start: slices.Concat(run, first), End: kv.Under(run).End}
}

// OutcomeBlocks spans all blocks of a window.
func OutcomeBlocks(window uint64) kv.Span { return kv.Under(outcomeBlocks(window)) }

// OutcomeDraft holds the prefix of the blocks that are being written.
func OutcomeDraft() []byte { return kv.In(OutcomeSpace).Byte('d') }

// OutcomeLog is the log in which a window's outcomes wait for their run. No group has its id.
func OutcomeLog(window uint64) wire.GroupID { return TailLog + 1 + wire.GroupID(window) }
