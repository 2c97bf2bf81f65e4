package server

import (
	"cmp"
	"encoding/json"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"

	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/wire"
)

// A diskName tells the cluster that a node has left a store behind, which may still hold erased bytes.
// It lies beside the store, so that a discard can pass it on to the next.
type diskName struct {
	ID    uint64 `json:"id"`
	Store string `json:"store"`          // the name in its home; empty after a discard
	Copy  string `json:"copy,omitempty"` // as in its home
	// New says that the disk began empty under an id that may have had another. It is for a cluster that has listed no name.
	New bool `json:"new,omitempty"`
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

// nameDisk returns no name on a disk that is too full for one, since the node must start to free it.
func nameDisk(cfg Config) (diskName, error) {
	store, err := readHome(StoreDir(cfg.Dir))
	if err != nil {
		return diskName{}, err
	}
	name, err := readDiskName(cfg.Dir)
	isCopied := store.Copy != "" && store.Copy != name.Copy // an older binary drops it from the home
	if err != nil || name.Store == store.Name && !isCopied {
		return name, err
	}
	if name.ID == 0 || name.Store != "" {
		files, err := storeFiles(cfg.Dir)
		if err != nil {
			return diskName{}, err
		}
		name = diskName{ID: newDiskID(), New: cfg.GivenID && !slices.ContainsFunc(files, holdsData)}
	}
	name.Store, name.Copy = store.Name, store.Copy
	if err = host.ReplaceFile(diskNameFile(cfg.Dir), wire.JSON(name)); takesNoWrites(err) {
		return diskName{}, nil
	}
	return name, err
}

func newDiskID() uint64 { return rand.Uint64()>>11 | 1 } // any reader of JSON keeps 53 bits

func holdsData(file fs.DirEntry) bool {
	_, certain := recognize(file.Name())
	return certain
}

// passOnDiskName follows the deletion of a store's files.
func passOnDiskName(dir string) error {
	name, err := readDiskName(dir)
	if err != nil {
		return err
	}
	name.ID, name.Store = cmp.Or(name.ID, newDiskID()), "" // an older binary's store had no name
	return host.ReplaceFile(diskNameFile(dir), wire.JSON(name))
}
