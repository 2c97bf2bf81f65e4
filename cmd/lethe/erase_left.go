package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/cli/transfer"
)

// ownersLeft is a file of the owners without a receipt, for a bulk erase that is killed.
// The next owner is on its last line, so a truncation keeps it current. Without a file it does nothing.
type ownersLeft struct {
	path   string
	starts []int64 // of its lines
}

func keepOwnersLeft(owners []string) *ownersLeft {
	var left ownersLeft
	var list strings.Builder
	for _, owner := range slices.Backward(owners) {
		left.starts = append(left.starts, int64(list.Len()))
		list.WriteString(transfer.ListOfOwners([]string{owner}, true)) // a bare line's meaning depends on the others
	}
	var err error
	if left.path, err = saveOwnersLeft(list.String()); err != nil {
		fmt.Fprintf(os.Stderr, "Warning: if this is killed, only the printed lines will tell who is left: %v\n", err)
	} else {
		fmt.Fprintf(os.Stderr, "If this is killed, go on with --owners %s.\n", left.path)
	}
	return &left
}

// drop takes out the next owners. A file that cannot follow must go, or it would have them erased again.
func (l *ownersLeft) drop(count int) {
	kept := len(l.starts) - count
	if l.path != "" && os.Truncate(l.path, l.starts[kept]) != nil {
		l.remove()
	}
	l.starts = l.starts[:kept]
}

func (l *ownersLeft) remove() {
	if l.path == "" {
		return
	}
	if err := os.Remove(l.path); err != nil {
		fmt.Fprintf(os.Stderr, "Warning: %s is outdated, and must not be used: %v\n", l.path, err)
	}
	l.path = ""
}

func saveOwnersLeft(list string) (path string, _ error) {
	file, err := os.CreateTemp(".", "owners-left-*.txt")
	if err != nil {
		return "", err
	}
	_, err = file.WriteString(list)
	if err = errors.Join(err, file.Close()); err != nil {
		return "", errors.Join(err, os.Remove(file.Name()))
	}
	return file.Name(), nil
}
