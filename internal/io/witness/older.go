package witness

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/wire"
)

// leftByOlderBinary reports whether a binary before store version 4, which does not record its
// latest witness, has run with this one and later with another of the same id. That may
// be another cluster's, which costs one needless rejoin.
func leftByOlderBinary(path string, id wire.NodeID) bool {
	own, err := os.Stat(path)
	if err != nil {
		return false
	}
	folder, suffix := filepath.Dir(path), fmt.Sprint("-node", id)
	files, _ := os.ReadDir(folder) // what cannot be read is no sign
	var later []uint64
	recorded := map[uint64]bool{}
	for _, file := range files {
		switch name := file.Name(); {
		case strings.HasSuffix(name, suffix+latestSuffix):
			if next := peek(filepath.Join(folder, name)); next > 0 {
				recorded[next-1] = true
			}
		case strings.HasSuffix(name, suffix):
			if info, err := file.Info(); err == nil && info.ModTime().After(own.ModTime()) && peek(filepath.Join(folder, name)) > 0 {
				later = append(later, nameOf(name))
			}
		}
	}
	return !recorded[nameOf(path)] && slices.ContainsFunc(later, func(name uint64) bool { return !recorded[name] })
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
