package disk

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// ManifestEndsBadly reports whether Pebble would stop at a bad record of a store's manifest, and drop the rest.
// A power loss can leave that, and so can damage. Open tells them apart only for ingests that were counted,
// and writes a new manifest, so this must come before it.
func ManifestEndsBadly(dir string, opts Options) (bool, error) {
	if opts.FS == nil {
		opts.FS = vfs.Default
	}
	_, bad, err := scanManifest(opts.FS, dir)
	return bad, err
}

// checkManifestBegins refuses a bad first record. That one lists all earlier tables, counted or not,
// and is synced before the manifest is used, so no power loss tears it.
func checkManifestBegins(files vfs.FS, dir string) error {
	sound, bad, err := scanManifest(files, dir)
	if err == nil && bad && sound == 0 {
		return errMissing
	}
	return err
}

// scanManifest counts the sound records, and reports whether anything follows them. It leaves a missing manifest to Pebble.
func scanManifest(files vfs.FS, dir string) (sound int, bad bool, err error) {
	name, err := atomicfs.ReadMarker(files, dir, "manifest")
	if err != nil || name == "" {
		return 0, false, unlessMissing(err)
	}
	file, err := files.Open(files.PathJoin(dir, name))
	if err != nil {
		return 0, false, unlessMissing(err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return 0, false, err
	}
	for records := record.NewReader(file, 0); records.Offset() < info.Size(); sound++ {
		next, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		if errors.Is(err, io.EOF) || record.IsInvalidRecord(err) {
			return sound, true, nil
		}
		if err != nil {
			return sound, false, err
		}
	}
	return sound, false, nil
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
