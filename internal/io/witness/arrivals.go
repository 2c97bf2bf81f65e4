package witness

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"syscall"
)

const arrivalSuffix = "-arrival"

// Arrivals is a file of the counts with which stores were started in a directory that was new to them.
// Counts are random, so one of another cluster or an earlier boot does no harm.
type Arrivals string

func arrivalLine(count uint64) []byte { return fmt.Appendf(nil, "%016x\n", count) }

// Has reports whether a store with this count has gone on elsewhere.
func (a Arrivals) Has(count uint64) bool {
	lines, _ := os.ReadFile(string(a)) // what cannot be read is no sign
	return bytes.Contains(lines, arrivalLine(count))
}

// Add notes a count.
func (a Arrivals) Add(count uint64) error {
	f, err := os.OpenFile(string(a), os.O_WRONLY|os.O_CREATE|os.O_APPEND|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(arrivalLine(count))
	return errors.Join(err, f.Close())
}
