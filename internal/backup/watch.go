package backup

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A target that was put back, or a clone of it, keeps its identity. But it lacks the marks of what has
// been shipped since. Whoever finds that leaves a flag, which holds until the next adoption, and the
// missing mark, which shows a restore the gap.

// ErrBehind means that the target has lost what it once had, or is a clone that never got it.
var ErrBehind = errors.New("the target lacks what the cluster has sent there, so it was put back to an earlier state, or the node sees a clone of it; " +
	"lead every node to the right one or, if they all see this one, run `lethe backup adopt`")

// Flags lie beside a journal's marks, and are named by the count of adoptions.
const (
	behindFormat  = "end/behind-%d"
	adoptedFormat = "end/adopted-%d" // the journal has gone on here since that adoption
)

// adoptionsName holds the number of the last adoption that was made at this very target.
func adoptionsName(stream uint64) string { return streamPrefix(stream) + "adoptions" }

// A Watch is what a replica expects of the target.
type Watch struct {
	Journal
	Identity  wire.TargetIdentity // is checked by Send and Sees, beside their other calls
	Adoptions uint64
	Repairs   uint64 // of the shard, that it knows of
	Unserved  bool   // the shard confirms nothing yet, and its stream need not own the target
}

// A tail is what the target says of where a journal ends.
type tail struct {
	mark            uint64 // the highest
	repairs         uint64
	behind, adopted bool
}

func (w *Watch) flagName(format string) string {
	return journalPrefix(w.Stream.ID, w.Last.Shard) + fmt.Sprintf(format, w.Adoptions)
}

func (w *Watch) tail(b Bucket) (tail, error) {
	prefix := journalPrefix(w.Stream.ID, w.Last.Shard)
	names, err := b.List(prefix + "end/")
	end := tail{behind: slices.Contains(names, w.flagName(behindFormat)), adopted: w.Adoptions == 0 || slices.Contains(names, w.flagName(adoptedFormat))}
	end.repairs = repairsIn(names, prefix)
	for _, mark := range parseRuns(names, prefix+markFormat, markNumbers) {
		end.mark = mark.last
	}
	return end, err
}

// Check returns ErrBehind if the target lacks notes that were shipped.
func (w *Watch) Check(b Bucket) error {
	_, err := w.check(b)
	return err
}

func (w *Watch) check(b Bucket) (tail, error) {
	end, err := w.tail(b)
	if err == nil && end.mark < w.Shipped { // a listing may miss a mark that is being replaced
		end, err = w.tail(b)
	}
	if err != nil || end.mark >= w.Shipped && !end.behind {
		return end, err
	}
	if !end.adopted && !end.behind {
		if made, err := getOrZero[uint64](b, adoptionsName(w.Stream.ID)); err != nil || made >= w.Adoptions {
			return end, err
		}
	}
	return end, w.flagBehind(b, end)
}

// LastShipped returns when the last shipment reached the target. If its mark does not say, it goes by
// its last note, which an outage may have delayed, or returns zero if no backup needs that any more.
func (w *Watch) LastShipped(b Bucket) (memory.Time, error) {
	end, err := getOne[datedMark](b, w.markName(Position{w.Last.Shard, w.Shipped}))
	if end.Shipped != 0 || err != nil && !unusable(err) {
		return end.Shipped, err
	}
	notes, err := w.lastRun(b)
	switch {
	case unusable(err):
		return 0, nil
	case err != nil || len(notes) == 0:
		return 0, err
	}
	return notes[len(notes)-1].Time, nil
}

func (w *Watch) lastRun(b Bucket) ([]Note, error) {
	runs, err := listRuns(b, w.Stream.ID, w.Last.Shard)
	at := slices.IndexFunc(runs, func(r run) bool { return r.last >= w.Shipped })
	if err != nil || at < 0 {
		return nil, err
	}
	return getOne[[]Note](b, runs[at].name)
}

// flagBehind writes the flag first, since the mark would hide the loss from the next look.
func (w *Watch) flagBehind(b Bucket, found tail) error {
	l, err := readLineage(b)
	switch v, isVault := b.(Vault); {
	case w.Unserved:
		return err
	case isVault && found.mark > 0 && (errors.Is(err, ErrBehind) || errors.Is(err, ErrWrongKey)):
		// It has this journal, but a former key. Flags and marks are read only by their names, so they need none.
		b, err = v.Unwrap(), nil
	case err != nil || l.vacatedBy(w.Stream.ID):
		return err
	case l.last() != w.Stream.ID:
		return errNotOurs
	}
	if !found.behind {
		err = putJSON(b, w.flagName(behindFormat), true)
	}
	if err == nil && found.mark < w.Shipped {
		err = w.mark(b, Position{w.Last.Shard, w.Shipped})
	}
	return errors.Join(ErrBehind, err)
}

// ErrUnseen is a voter's answer to a leader, which knows it by its text.
var ErrUnseen = errors.New("the evidence is not at the target that it sees, so one of the two nodes sees a clone; lead every node to the same target")

// Sees returns nil if the target has the notes up to one, which another replica has shipped.
// If that has said where their run begins, their mark may still be on its way.
func (w *Watch) Sees(b Bucket, first, note uint64) error {
	var hasRun bool
	err := together(b, func() error { return CheckIdentity(b, w.Identity) }, func() (err error) {
		hasRun, err = w.hasRun(b, first, note)
		return err
	})
	if err != nil {
		return err
	}
	// Whoever claims the target or repairs the shard after these reads finds the notes.
	if hasRun {
		return together(b, func() error { return w.seesMark(b, first-1) }, func() error { return w.checkUnclaimed(b) })
	}
	if err := w.seesMark(b, note); err != nil {
		return err
	}
	return w.checkUnclaimed(b)
}

func (w *Watch) seesMark(b Bucket, note uint64) error {
	switch end, err := w.check(b); {
	case err != nil:
		return err
	case end.repairs > w.Repairs:
		return errRepaired
	case end.mark < note:
		return ErrUnseen
	}
	return nil
}

// hasRun passes over a journal's first run, since a repair reads no journal that has no mark.
func (w *Watch) hasRun(b Bucket, first, last uint64) (bool, error) {
	if first <= 1 {
		return false, nil
	}
	_, err := get(b, w.runName(first, last))
	if unusable(err) {
		return false, nil
	}
	return err == nil, err
}

// checkUnclaimed comes last: a restore that claims the target after this read finds the notes.
func (w *Watch) checkUnclaimed(b Bucket) error {
	if w.Unserved {
		return nil
	}
	l, err := readLineage(b)
	if err != nil || l.vacatedBy(w.Stream.ID) {
		return err
	}
	return l.owned(w.Stream.ID)
}

// Probe returns nil if a node can read and write at the target of a stream, or of its restore.
func Probe(b Bucket, stream uint64, node wire.NodeID) error {
	l, err := readLineage(b)
	if err == nil && l.last() != stream && !slices.Contains(l.Claims, stream) {
		err = errNotOurs
	}
	name := fmt.Sprint("probe-", node)
	if err == nil {
		err = putJSON(b, name, true)
	}
	if err != nil {
		return err
	}
	return b.Delete(name)
}
