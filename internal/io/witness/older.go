package witness

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/lanternway/lethe/internal/wire"
)

// leftByOlderBinary reports whether a binary before store version 4, which does not record its
// latest witness, may have left this one for another of the same id. Nothing orders the two: on tmpfs
// their times are those of their first use. The other may be another cluster's, which costs one needless rejoin.
func leftByOlderBinary(path string, id wire.NodeID) (left bool) {
	folder, suffix := filepath.Dir(path), fmt.Sprint("-node", id)
	files, _ := os.ReadDir(folder) // what cannot be read is no sign
	for _, file := range files {
		switch name := file.Name(); {
		case strings.HasSuffix(name, suffix+latestSuffix) && peek(filepath.Join(folder, name)) == nameOf(path)+1:
			return false
		case strings.HasSuffix(name, suffix) && name != filepath.Base(path):
			left = true
		}
	}
	return left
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
