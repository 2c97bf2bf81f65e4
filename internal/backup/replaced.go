package backup

import "slices"

// A restore and a repair each rest on the operator's word that some nodes are gone. Where that was false,
// those nodes can find out at the target. Only what their successor has written there counts, so a target
// that is away, emptied or another cluster's says nothing.

// A Tenure is what a target says of a stream.
type Tenure int

const (
	// Unknown means that the target does not list the stream.
	Unknown Tenure = iota
	// Current means that no restore has replaced the stream's cluster.
	Current
	// Replaced means that another cluster's restore has claimed the target, or taken it over.
	Replaced
	// Ended means that the stream has given the target up, or that its backups have been deleted since.
	Ended
)

// TenureOf reads the target's lineage.
func TenureOf(b Bucket, stream uint64) (Tenure, error) {
	l, err := readLineage(b)
	switch {
	case err != nil:
		return Unknown, err
	case l.owned(stream) == nil, slices.Contains(l.Claims, stream):
		return Current, nil
	case slices.Contains(l.Streams, stream):
		return Replaced, nil
	case l.isFormer(stream):
		return Ended, nil
	}
	return Unknown, nil
}

// RepairsBegun returns the count of the shard's last repair whose survivor has left its flag.
func (w *Watch) RepairsBegun(b Bucket) (uint64, error) {
	end, err := w.tail(b)
	return end.repairs, err
}
