package backup

import (
	"encoding/json"
	"errors"
	"math"
	"slices"
)

// A lineage says who may use a target. It is changed only by Swap. A stream moves
// from Claims to Streams to Former and never back, so no value comes twice, and an
// task that runs late finds that its turn is over.
type lineage struct {
	Former  []uint64 // have given the target up, or their claim to it
	Streams []uint64 // oldest first; each was restored from the one before
	Claims  []uint64 // restores under way; while there is one, no stream confirms anything
}

// Store version 2 reads a lineage as one list, and confirms an erase only if its
// stream is the last. So the three lists are stored as one, and a claim stops those
// binaries too. No stream has the id of a divider.
const (
	afterFormer  = 0
	beforeClaims = math.MaxUint64 - 1
)

// MarshalJSON implements json.Marshaler.
func (l lineage) MarshalJSON() ([]byte, error) {
	ids := l.Streams
	if len(l.Former) > 0 {
		ids = slices.Concat(l.Former, []uint64{afterFormer}, ids)
	}
	if len(l.Claims) > 0 {
		ids = slices.Concat(ids, []uint64{beforeClaims}, l.Claims)
	}
	return json.Marshal(ids)
}

// UnmarshalJSON implements json.Unmarshaler.
func (l *lineage) UnmarshalJSON(text []byte) error {
	var ids []uint64
	err := json.Unmarshal(text, &ids)
	if i := slices.Index(ids, afterFormer); i >= 0 {
		l.Former, ids = ids[:i:i], ids[i+1:]
	}
	if i := slices.Index(ids, beforeClaims); i >= 0 {
		ids, l.Claims = ids[:i:i], ids[i+1:]
	}
	l.Streams = ids
	return err
}

func readLineage(b Bucket) (lineage, error) { return getOrZero[lineage](b, LineageName) }

func (l *lineage) last() uint64 {
	if len(l.Streams) == 0 {
		return 0
	}
	return l.Streams[len(l.Streams)-1]
}

func (l *lineage) isFormer(stream uint64) bool { return slices.Contains(l.Former, stream) }

// vacatedBy reports whether the stream has just deleted all backups, and so owes no
// more evidence, though its shards may have yet to hear of that.
func (l *lineage) vacatedBy(stream uint64) bool {
	return len(l.Streams) == 0 && len(l.Former) > 0 && l.Former[len(l.Former)-1] == stream
}

var (
	errNotOurs = errors.New("the target is not this cluster's: it was emptied, another cluster was restored from it, " +
		"or it is a directory that the nodes do not share")
	errClaimOver = errors.New("this cluster's claim to the target has ended, since it was given back or another restore has finished first")
)

// ErrClaimed means that the target's last stream may confirm nothing for now.
var ErrClaimed = errors.New("another cluster is being restored from the target")

// ErrNoLineage means that no cluster has taken up what is at a location.
var ErrNoLineage = errors.New("the target holds no backup, or has lost the object named " + LineageName)

// owned returns nil if the stream may confirm what it has written.
func (l *lineage) owned(stream uint64) error {
	switch {
	case l.last() != stream:
		return errNotOurs
	case len(l.Claims) > 0:
		return ErrClaimed
	}
	return nil
}

func checkOwner(b Bucket, stream uint64) error {
	l, err := readLineage(b)
	if err != nil {
		return err
	}
	return l.owned(stream)
}

// claim stops the last stream from confirming. It does not end earlier claims, so
// that giving this one back leaves all as it was.
func (l *lineage) claim(stream uint64) error {
	switch {
	case len(l.Streams) == 0:
		return ErrNoLineage
	case l.isFormer(stream), slices.Contains(l.Streams, stream):
		return errClaimOver
	case !slices.Contains(l.Claims, stream):
		l.Claims = append(l.Claims, stream)
	}
	return nil
}

// release ends a claim, also one that is still on its way.
func (l *lineage) release(stream uint64) {
	if !l.isFormer(stream) {
		l.Former = append(l.Former, stream)
	}
	l.Claims = slices.DeleteFunc(l.Claims, func(claim uint64) bool { return claim == stream })
}

// own makes a stream the last: of an unused target if after is zero, and otherwise
// by its claim. Other claims end, since their restores will miss its erases.
func (l *lineage) own(stream, after uint64) error {
	switch {
	case slices.Contains(l.Streams, stream) && after != 0, l.last() == stream:
		return nil
	case after == 0 && len(l.Streams) > 0:
		return errors.New("the target holds the backups of another cluster; restore from it, or choose an empty one")
	case l.isFormer(stream), after != 0 && !slices.Contains(l.Claims, stream):
		return errClaimOver
	case l.last() != after:
		return errNotOurs
	}
	for _, claim := range l.Claims {
		if claim != stream {
			l.Former = append(l.Former, claim)
		}
	}
	l.Streams, l.Claims = append(l.Streams, stream), nil
	return nil
}

// vacate leaves the target unused.
func (l *lineage) vacate(stream uint64) error {
	if l.isFormer(stream) {
		return nil
	}
	err := l.owned(stream)
	l.Former, l.Streams = append(l.Former, l.Streams...), nil
	return err
}
