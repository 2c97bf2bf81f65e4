package server

import (
	"os"
	"path/filepath"

	"github.com/lanternway/lethe/internal/io/disk"
)

// Opening a store replaces its manifest, and only the node can then say whether a bad record in the
// old one matters. So the finding is kept in a file until the node has opened.
func badManifestFile(dir string) string { return filepath.Join(dir, "bad-manifest") }

// noteBadManifest reports whether this start, or one that was cut short, has found a bad record.
func noteBadManifest(dir string) (bool, error) {
	if _, noted, err := readNote(badManifestFile(dir)); noted || err != nil {
		return noted, err
	}
	bad, err := disk.ManifestEndsBadly(StoreDir(dir), disk.Options{})
	if !bad {
		return false, err
	}
	err = WriteSynced(badManifestFile(dir), "")
	if takesNoWrites(err) {
		return true, nil // the node must start to free a full disk
	}
	return true, err
}

func forgetBadManifest(dir string) error { return unlessAbsent(os.Remove(badManifestFile(dir))) }
