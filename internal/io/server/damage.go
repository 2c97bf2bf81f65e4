package server

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/lanternway/lethe/internal/io/disk"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/io/witness"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/node/upkeep"
	"github.com/lanternway/lethe/internal/store/packed"
)

// StoreDir returns where in a node's directory its store is.
func StoreDir(dir string) string { return filepath.Join(dir, "store") }

// storeFiles lists that folder, less such folders as a file system has at its root. Any other may hold rows.
func storeFiles(dir string) ([]fs.DirEntry, error) {
	files, err := os.ReadDir(StoreDir(dir))
	return slices.DeleteFunc(files, func(file fs.DirEntry) bool {
		return file.IsDir() && (file.Name() == "lost+found" || strings.HasPrefix(file.Name(), "."))
	}), err
}

// makeStoreDir keeps other users of the machine out, whatever the mode of the node's directory.
func makeStoreDir(cfg Config) error {
	dir := StoreDir(cfg.Dir)
	if err := refuseStrangers(cfg.Dir); err != nil {
		return err
	}
	if err := host.MakeDir(dir); err != nil {
		return err
	}
	if err := os.Chmod(dir, 0o700); err != nil && !errors.Is(err, fs.ErrPermission) { // another user's, and so their affair
		return err
	}
	if files, err := storeFiles(cfg.Dir); err != nil || len(files) > 0 {
		return err
	}
	// A new store has lost nothing, and the witness is of an earlier one.
	return witness.Forget(cfg.WitnessDir, cfg.Dir, cfg.Node.Address, cfg.Node.ID)
}

// refuseStrangers keeps a new store out of a folder with files that it would take for its own, and delete.
// A store's first file is its home, so a first start that was cut short passes.
func refuseStrangers(dir string) error {
	files, unlisted := storeFiles(dir)
	last, err := readHome(StoreDir(dir))
	if err = cmp.Or(unlessAbsent(unlisted), err); err != nil || last.Name != "" {
		return err
	}
	var refusal error
	for _, file := range files {
		switch possible, certain := recognize(file.Name()); {
		case certain:
			return nil
		case possible && file.Name() != homeName+".new":
			refusal = fmt.Errorf("%s holds no store, but files that one would overwrite, such as %s; give the node's --dir, or empty that folder", StoreDir(dir), file.Name())
		}
	}
	return refusal
}

// recognize is disk.Recognize for all files in a store's folder.
func recognize(name string) (possible, certain bool) {
	possible, certain = disk.Recognize(name)
	return possible || slices.Contains([]string{homeName, leftName, behindName}, strings.TrimSuffix(name, ".new")), certain
}

// damageFile says why the store must not be used again. Without it a supervisor
// would restart the node, which would serve until it met the damage once more.
func damageFile(dir string) string { return filepath.Join(dir, "damaged") }

// behindFile keeps a store refused that its witness has shown to be old, since a reboot
// voids the witness. It goes with the store's folder.
func behindFile(store string) string {
	path := filepath.Join(store, behindName)
	if info, err := os.Stat(path); err == nil && info.IsDir() { // the mark of the floor has taken its place
		return filepath.Join(path, "note")
	}
	return path
}

const behindName = "behind"

// advise adds the way out to the error that stopped a node, and records damage.
func advise(cfg Config, err error) error {
	switch dir := cfg.Dir; {
	case errors.Is(err, node.ErrBehindWitness):
		if err = WriteSynced(behindFile(StoreDir(dir)), err.Error()); err == nil {
			err = forgetLeft(dir)
		}
		return errors.Join(behind(cfg), err)
	case errors.Is(err, disk.ErrCorrupt), errors.Is(err, upkeep.ErrDiverged):
		return errors.Join(damaged(dir, err), WriteSynced(damageFile(dir), err.Error()))
	case errors.Is(err, disk.ErrFull):
		return fmt.Errorf("%w\nNothing that was acknowledged is lost. Make room for %s and start the node again", err, dir)
	case errors.Is(err, disk.ErrFailed):
		return fmt.Errorf("%w\nMend the cause and start the node again. If the disk is bad, start it on an empty directory: it rebuilds from its peers", err)
	}
	return err
}

func damaged(dir string, cause error) error {
	return fmt.Errorf("%w\nThis store cannot be trusted. While the other nodes are up, run `lethe node discard --dir %s` "+
		"and start the node again: it rebuilds from its peers", cause, dir)
}

func behind(cfg Config) error {
	path, unknown := witness.Path(cfg.WitnessDir, cfg.Dir, cfg.Node.ID)
	return errors.Join(fmt.Errorf("%w\nNo other node has them. Replace the folder %s by its latest copy, or restore a backup. "+
		"To go on with this store, in which erased records may be back, delete %s and %s, and start the node again. "+
		"If a later copy has used its backup target, first move that out of reach, and then run `lethe backup stop --target-lost`",
		node.ErrBehindWitness, StoreDir(cfg.Dir), behindFile(StoreDir(cfg.Dir)), path), unknown)
}

func refuseDamaged(cfg Config) error {
	dir := cfg.Dir
	switch _, found, err := readNote(behindFile(StoreDir(dir))); {
	case err != nil:
		return err
	case found:
		return behind(cfg)
	}
	cause, found, err := readNote(damageFile(dir))
	if !found || unreadableRoot.MatchString(cause) {
		return err
	}
	return damaged(dir, fmt.Errorf("the node last stopped because %s", cause))
}

// unreadableRoot is also what a binary below store version 7 records of a sound store that is above its floor.
var unreadableRoot = regexp.MustCompile(`^the store is corrupt: the root of place \w+(: malformed encoding| is missing or cannot be decoded)$`)

// retryDamaged checks the one verdict that refuseDamaged lets pass, and lifts it if it was wrong.
func retryDamaged(cfg Config, store *disk.Store) error {
	_, found, err := readNote(damageFile(cfg.Dir))
	if !found {
		return err
	}
	if err := packed.CheckRoots(store); err != nil {
		return err
	}
	cfg.Node.Logger.Warn("an older binary has taken this store for damaged, and it is not")
	return errors.Join(os.Remove(damageFile(cfg.Dir)), host.Sync(cfg.Dir))
}

// readNote reads a small file that need not be there.
func readNote(path string) (text string, found bool, err error) {
	data, err := os.ReadFile(path)
	return string(data), err == nil, unlessAbsent(err)
}

func unlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	}
	return err
}

// WriteSynced writes a small file, and returns once it is durable.
func WriteSynced(path, text string) error {
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		return err
	}
	return errors.Join(host.Sync(path), host.Sync(filepath.Dir(path)))
}
