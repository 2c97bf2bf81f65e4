package server

import (
	"encoding/json"
	"math/rand/v2"
	"path/filepath"

	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/wire"
)

// A diskName tells the cluster that a node has left a store behind, which may still hold erased bytes.
// It lies beside the store, so that a discard can pass it on to the next.
type diskName struct {
	ID    uint64 `json:"id"`
	Store string `json:"store"` // the name in its home; empty after a discard
}

func diskNameFile(dir string) string { return filepath.Join(dir, "disk.json") }

// readDiskName takes a damaged file for none.
func readDiskName(dir string) (name diskName, _ error) {
	text, _, err := readNote(diskNameFile(dir))
	if json.Unmarshal([]byte(text), &name) != nil {
		name = diskName{}
	}
	return name, err
}

// nameDisk returns zero on a disk that is too full for a name, since the node must start to free it.
func nameDisk(dir string) (uint64, error) {
	store, err := readHome(StoreDir(dir))
	if err != nil {
		return 0, err
	}
	name, err := readDiskName(dir)
	if err != nil || name.Store == store.Name {
		return name.ID, err
	}
	if name.ID == 0 || name.Store != "" {
		name.ID = rand.Uint64()>>11 | 1 // any reader of JSON keeps 53 bits
	}
	name.Store = store.Name
	if err = host.ReplaceFile(diskNameFile(dir), wire.JSON(name)); takesNoWrites(err) {
		return 0, nil
	}
	return name.ID, err
}

// passOnDiskName follows the deletion of a store's files.
func passOnDiskName(dir string) error {
	name, err := readDiskName(dir)
	if err != nil || name.Store == "" {
		return err
	}
	return host.ReplaceFile(diskNameFile(dir), wire.JSON(diskName{ID: name.ID}))
}
