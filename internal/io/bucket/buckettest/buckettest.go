// Package buckettest holds every kind of target to the same tests.
package buckettest

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternway/lethe/internal/backup"
)

const (
	rounds  = 60
	writers = 4
)

// Swaps races writers against each other, and against a delete.
func Swaps(t *testing.T, b backup.Bucket) {
	if err := errors.Join(b.Check(), b.Swap(backup.LineageName, nil, []byte("1")), b.Swap("race/other", nil, []byte("1")), b.Swap("race/other", []byte("1"), []byte("2"))); err != nil {
		t.Fatal(err)
	}
	// The rounds run side by side, since a store may hold a contended write for seconds.
	var all sync.WaitGroup
	for round := range rounds {
		all.Go(func() { race(t, b, fmt.Sprint("race/", round)) })
	}
	all.Wait()
}

func race(t *testing.T, b backup.Bucket, name string) {
	first := raceSwaps(t, b, name, nil, func() {})
	second := raceSwaps(t, b, name, first, func() {})
	if second == nil {
		return
	}
	raceSwaps(t, b, name, second, func() {
		if err := b.Delete(name); err != nil {
			t.Error(err)
		}
	})
	if found, err := b.Get(name); err != nil || found[0] != nil {
		t.Errorf("a swap has outlived a delete: %q, %v", found, err)
	}
}

// raceSwaps returns what the winner wrote. Writers may spoil each other's tries, so
// without one it is the old object.
func raceSwaps(t *testing.T, b backup.Bucket, name string, old []byte, beside func()) (now []byte) {
	var all sync.WaitGroup
	var won atomic.Bool
	now = old
	for i := range writers {
		all.Go(func() {
			data := fmt.Appendf(nil, "%s.%d", old, i)
			switch err := b.Swap(name, old, data); {
			case errors.Is(err, backup.ErrChanged):
			case err != nil:
				t.Error(err)
			case won.Swap(true):
				t.Errorf("two swaps of %s have replaced %q", name, old)
			default:
				now = data
			}
		})
	}
	all.Go(beside)
	all.Wait()
	return now
}
