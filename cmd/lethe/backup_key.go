package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/alecthomas/kong"

	"github.com/lanternway/lethe/internal/backup/vault"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/host"
)

// BackupKeygenCmd is `lethe backup keygen`.
type BackupKeygenCmd struct {
	File string `arg:"" help:"The file to make, for --backup-key."`
}

// Run never replaces a file, which may hold the only key to some backups.
func (c *BackupKeygenCmd) Run() error {
	file, err := os.OpenFile(c.File, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s exists, and backups may need the key in it; choose another name", c.File)
	} else if err != nil {
		return err
	}
	key := vault.NewKey(host.Random)
	_, err = file.WriteString(key.File())
	if err := errors.Join(err, file.Sync(), file.Close(), host.Sync(filepath.Dir(c.File))); err != nil {
		return errors.Join(err, os.Remove(c.File))
	}
	fmt.Printf("Wrote backup key %s to %s. Keep a copy away from the cluster: without it, nothing can be restored.\n", key, c.File)
	return nil
}

type backupKeyFlags struct {
	BackupKey []string `placeholder:"FILE" help:"The key of an encrypted backup target, from 'lethe backup keygen'. To change keys, give NEW,OLD."`
}

func (f backupKeyFlags) load() (keys vault.Keys, _ error) {
	for _, path := range f.BackupKey {
		key, err := readBackupKey(path)
		if err != nil {
			return nil, fmt.Errorf("--backup-key: %w", err)
		}
		if !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys, nil
}

const maxKeyFile = 64 << 10

func readBackupKey(path string) (vault.Key, error) {
	file, err := os.Open(path)
	if _, notAKey := vault.ParseKey(path); err != nil && notAKey == nil { // the usual message would put it in a log
		return vault.Key{}, errors.New("no such file can be opened; give the path of a file, not the key itself")
	} else if err != nil {
		return vault.Key{}, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(api.UTF8(file), maxKeyFile))
	if err != nil {
		return vault.Key{}, err
	}
	key, err := vault.ParseKey(string(text))
	if err != nil {
		return key, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}

// args passes the keys on to a process that may be started again from another directory.
func (f backupKeyFlags) args() []string {
	if len(f.BackupKey) == 0 {
		return nil
	}
	paths := slices.Clone(f.BackupKey)
	for i, path := range paths {
		if absolute, err := filepath.Abs(path); err == nil {
			paths[i] = absolute
		}
	}
	return []string{"--backup-key=" + kong.JoinEscaped(paths, ',')}
}
