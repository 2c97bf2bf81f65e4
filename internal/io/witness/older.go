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

// sumOfOthers goes by the high bits of their counts, which each start draws anew. Their
// times of change say nothing: on tmpfs those are of their first use.
func (w *Witness) sumOfOthers(id wire.NodeID) (sum uint64) {
	folder, suffix := filepath.Dir(w.path), fmt.Sprint("-node", id)
	files, _ := os.ReadDir(folder) // what cannot be read is no sign
	for _, file := range files {
		if path := filepath.Join(folder, file.Name()); strings.HasSuffix(path, suffix) && path != w.path {
			sum += nameOf(path) ^ peek(path)>>32
		}
	}
	return sum
}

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
