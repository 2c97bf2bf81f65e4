package witness

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/lanternway/lethe/internal/wire"
)

// othersSuffix names the file that sums up the other witnesses of an id, as one last saw them.
const othersSuffix = "-others"

// HeedOthers voids the witness if another of the same id has had a start since the last call. A binary
// before store version 4 leaves no other sign of a run from another directory. That witness may
// be another cluster's, which costs one needless rejoin.
func (w *Witness) HeedOthers(id wire.NodeID) error {
	seen, err := Open(w.path + othersSuffix)
	if err != nil {
		return err
	}
	others := w.sumOfOthers(id)
	if last, _ := seen.Load(); others != 0 && others != last {
		w.void()
	}
	seen.Store(others)
	return nil
}

// VoidOriginal voids the witness of the directory that a store with this count was copied from.
// A binary before store version 4 would believe it there, though the node has gone on here.
func (w *Witness) VoidOriginal(id wire.NodeID, count uint64) {
	for _, path := range w.others(id) {
		if start := startIn(path); start != 0 && start == count>>32 {
			if original, err := Open(path); err == nil { // another user's is out of reach
				original.void()
			}
		}
	}
}

func (w *Witness) sumOfOthers(id wire.NodeID) (sum uint64) {
	for _, path := range w.others(id) {
		sum += nameOf(path) ^ startIn(path)
	}
	return sum
}

func (w *Witness) others(id wire.NodeID) (paths []string) {
	folder, suffix := filepath.Dir(w.path), fmt.Sprint("-node", id)
	files, _ := os.ReadDir(folder) // what cannot be read is no sign
	for _, file := range files {
		if path := filepath.Join(folder, file.Name()); strings.HasSuffix(path, suffix) && path != w.path {
			paths = append(paths, path)
		}
	}
	return paths
}

// startIn returns the high bits of a witness's count, which each start draws anew. Its
// time of change says nothing: on tmpfs that is of its first use.
func startIn(path string) uint64 { return peek(path) >> 32 }

// peek returns a page's first word, or zero.
func peek(path string) uint64 {
	if info, err := os.Lstat(path); err != nil || !info.Mode().IsRegular() || info.Size() != int64(pageSize) {
		return 0
	}
	if data, _ := os.ReadFile(path); len(data) == pageSize {
		return binary.NativeEndian.Uint64(data)
	}
	return 0
}
