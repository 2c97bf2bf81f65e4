package backup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A leader may pause just before a write, and go on when its backup has long been
// deleted. No check on its side can prevent that, so the target must refuse the write.
//
//	Writer                                 Deleter
//	1. puts a placeholder                  1. raises the stream's "deleted" mark
//	2. sees that the mark is below it      2. lists and deletes
//	3. swaps the placeholder for content
//
// A writer that passes its second step had put its placeholder before the deleter
// listed. So the deleter takes the content, or the placeholder that the swap needs.

// A fence is the right to add objects to one backup.
type fence struct {
	stream uint64
	backup memory.Time
	nonce  uint64 // of this attempt, so that a placeholder which lands late is no one's
}

const placeholderMagic = "lethe placeholder "

func isPlaceholder(object []byte) bool { return bytes.HasPrefix(object, []byte(placeholderMagic)) }

var errDeleted = errors.New("the backup has been deleted")

func deletedName(stream uint64) string { return streamPrefix(stream) + "deleted" }

// markDeleted closes the backups up to a time to the stream's writers.
func markDeleted(b Bucket, stream uint64, upTo memory.Time) error {
	return raiseMark(b, deletedName(stream), upTo)
}

func raiseMark[T cmp.Ordered](b Bucket, name string, upTo T) error {
	return update(b, name, func(mark *T) error {
		*mark = max(*mark, upTo)
		return nil
	})
}

// markedUpTo returns, for each stream, the time up to which it or a successor has marked its backups.
func markedUpTo(b Bucket, l lineage, markOf func(stream uint64) string) (map[uint64]memory.Time, error) {
	marks, highest := map[uint64]memory.Time{}, memory.Time(0)
	for _, stream := range slices.Backward(l.Streams) {
		mark, err := getOrZero[memory.Time](b, markOf(stream))
		if err != nil && !unusable(err) {
			return nil, err
		}
		highest = max(highest, mark)
		marks[stream] = highest
	}
	return marks, nil
}

// check reads the mark first, since that is deleted only once its stream is a former one.
func (f fence) check(b Bucket) error {
	mark, err := getOrZero[memory.Time](b, deletedName(f.stream))
	if err != nil {
		return err
	}
	l, err := readLineage(b)
	switch {
	case err != nil:
		return err
	case f.backup <= mark, l.isFormer(f.stream):
		return errDeleted
	}
	return l.owned(f.stream)
}

// create adds an object, and never replaces one. If the name is taken, it returns ErrChanged.
func (f fence) create(b Bucket, name string, object []byte) error {
	placeholder, err := f.reserve(b, name, nil)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return f.fill(b, name, placeholder, object)
}

// reserve returns a placeholder that has been at the target. Each try has its own: if a failed one could put
// the same bytes again after a deletion, the swap would succeed.
func (f fence) reserve(b Bucket, name string, old []byte) ([]byte, error) {
	var tried [][]byte
	for {
		placeholder := fmt.Appendf(nil, "%s%016x\n", placeholderMagic, f.nonce+uint64(len(tried)))
		err := b.Swap(name, old, placeholder)
		if errors.Is(err, ErrChanged) && len(tried) > 0 { // an earlier try may have landed since
			found, getErr := b.Get(name)
			if getErr == nil && slices.ContainsFunc(tried, func(own []byte) bool { return bytes.Equal(own, found[0]) }) {
				return found[0], nil
			}
		}
		if tried = append(tried, placeholder); !errors.Is(err, ErrPassing) || len(tried) == maxSwaps {
			return placeholder, err
		}
	}
}

// fill takes a placeholder that has been seen at the target.
func (f fence) fill(b Bucket, name string, placeholder, object []byte) error {
	switch err := f.check(b); {
	case errors.Is(err, errDeleted):
		return errors.Join(err, b.Delete(name))
	case err != nil:
		return err
	}
	return b.Swap(name, placeholder, object)
}

// complete is create for an object that an earlier attempt may have begun or written.
func (f fence) complete(b Bucket, name string, object []byte) error {
	found, err := b.Get(name)
	switch {
	case err != nil:
		return err
	case found[0] == nil:
		return f.create(b, name, object)
	case isPlaceholder(found[0]):
		return f.fill(b, name, found[0], object)
	}
	_, err = unpack(name, found[0])
	return err
}

// mend is complete, but takes a damaged object for a missing one.
func (f fence) mend(b Bucket, name string, object []byte) error {
	found, err := b.Get(name)
	if err != nil {
		return err
	}
	if _, err = unpack(name, found[0]); err == nil {
		return nil
	}
	placeholder := found[0]
	if !isPlaceholder(placeholder) {
		if placeholder, err = f.reserve(b, name, found[0]); err != nil {
			return err
		}
	}
	return f.fill(b, name, placeholder, object)
}
