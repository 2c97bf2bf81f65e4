package server

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/lanternway/lethe/internal/io/disk"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/node/upkeep"
)

const beingDiscarded = "its store was being discarded"

// Discard deletes a stopped node's store, so that the node rebuilds it from its
// peers. Unless forced, it refuses a store that was not found damaged.
func Discard(dir string, force bool) error {
	if _, _, err := discardable(dir); err != nil { // the lock would leave a file in a stranger's directory
		return err
	}
	lock, err := host.LockDir(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	files, damaged, err := discardable(dir)
	if err != nil {
		return err
	}
	if !damaged && !force {
		return fmt.Errorf("the node has found no damage in %s; to delete its copy of the data anyway, add --force", dir)
	}
	if cause, _, _ := readNote(damageFile(dir)); !isDamageRecord(cause) {
		// An interrupted discard must not leave half a store that looks sound, or like a stranger's.
		if err := WriteSynced(damageFile(dir), beingDiscarded); err != nil {
			return err
		}
	}
	// The files are deleted, not set aside: no later erase would reach them.
	for _, path := range files {
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	if err := unlessAbsent(host.Sync(StoreDir(dir))); err != nil {
		return err
	}
	if err := passOnDiskName(dir); err != nil {
		return err
	}
	_ = syscall.Rmdir(StoreDir(dir)) // a link or a mount stays, for the next store
	return errors.Join(os.Remove(damageFile(dir)), host.Sync(dir))
}

// discardable returns the files of a node's store. It fails unless that is what the folder holds, and nothing else.
func discardable(dir string) (paths []string, damaged bool, err error) {
	cause, damaged, err := readNote(damageFile(dir))
	files, unlisted := storeFiles(dir)
	if err = cmp.Or(err, unlessAbsent(unlisted)); err != nil {
		return nil, false, err
	}
	if target, notLink := os.Readlink(StoreDir(dir)); notLink == nil && unlisted != nil {
		return nil, false, fmt.Errorf("%s leads to %s, which is not there, and nothing was deleted; mount that disk, or remove the link, and repeat this", StoreDir(dir), target)
	}
	ours, stranger := isDamageRecord(cause), ""
	for _, file := range files {
		path := filepath.Join(StoreDir(dir), file.Name())
		possible, certain := recognize(file.Name())
		if !possible {
			stranger = path
		}
		paths, ours = append(paths, path), ours || certain
	}
	switch other := otherHome(dir); {
	case other != "":
		return nil, false, fmt.Errorf("%s leads to the store of %s, and nothing was deleted; give that as --dir", StoreDir(dir), other)
	case !ours:
		return nil, false, fmt.Errorf("%s holds no store; give the node's --dir", dir)
	case stranger != "":
		return nil, false, fmt.Errorf("%s is no file of a store, and nothing was deleted; move it out of that folder, and repeat this", stranger)
	}
	return paths, damaged, nil
}

// otherHome returns the directory in which the store last ran, if a link makes that share it with this one.
// A store that cannot say must still be discarded.
func otherHome(dir string) string {
	last, _ := readHome(StoreDir(dir))
	same, _ := isSameFile(last.Dir, dir)
	if shared, _ := isSameFile(StoreDir(last.Dir), StoreDir(dir)); same || !shared {
		return ""
	}
	return last.Dir
}

func isDamageRecord(text string) bool {
	return slices.ContainsFunc([]string{disk.ErrCorrupt.Error(), upkeep.ErrDiverged.Error(), beingDiscarded},
		func(cause string) bool { return strings.Contains(text, cause) })
}
