package server

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/host"
)

// A store's floor is the name of an empty file, which is read before anything is opened. Releases of
// versions 4 to 7 know no such file, but they first read the note behindName, and stop if that is a folder.
// So the file lies in a folder of that name.

const floorName = "floor-%d"

func floorDir(dir string) string { return filepath.Join(StoreDir(dir), behindName) }

// markFloor writes nothing to a store that has the mark, so a start needs no room for it.
func markFloor(dir string, floor memory.Version) error {
	path := filepath.Join(floorDir(dir), fmt.Sprintf(floorName, floor))
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	if err := os.MkdirAll(floorDir(dir), 0o700); err != nil {
		return err
	}
	return errors.Join(WriteSynced(path, ""), host.Sync(StoreDir(dir)))
}

func checkFloor(dir string) error {
	marks, err := os.ReadDir(floorDir(dir))
	for _, mark := range marks {
		var floor memory.Version
		if _, other := fmt.Sscanf(mark.Name(), floorName, &floor); other == nil && floor > memory.StoreVersion {
			return fmt.Errorf("this lethe binary has store version %d, below the store floor of %d in %s; run a newer binary", memory.StoreVersion, floor, dir)
		}
	}
	return unlessAbsent(err)
}
