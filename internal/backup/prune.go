package backup

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// pruneButLast spares the last complete backup, whatever its age. The control group seals nothing while a
// prune is due, so the backup that takes its place is sealed here first.
func pruneButLast(b Bucket, e *wire.Task, nonce uint64) error {
	last, err := lastDue(b, e)
	if err != nil {
		return err
	}
	if last == 0 {
		return prune(b, e.Stream, e.Backup)
	}
	unsealed := wire.ErrLastBackup(last)
	if e.Successor != nil {
		unsealed = seal(b, e.Successor, nonce)
	}
	if unsealed != nil {
		return cmp.Or(prune(b, e.Stream, last-1), deleteAbandoned(b, e, last), unsealed)
	}
	return prune(b, e.Stream, e.Backup)
}

// A backup that was given up takes the room that its successor needs. The stream's mark cannot pass the spared
// one, so a second mark keeps a late seal from completing it: each side writes first, and then reads the other's.

func abandonedName(stream uint64) string { return streamPrefix(stream) + "abandoned" }

// deleteAbandoned deletes the due backups after the spared one that have not been sealed.
// The increments and patches in their folders stay, since a restore of the spared one needs them.
func deleteAbandoned(b Bucket, e *wire.Task, spared memory.Time) error {
	if e.Backup == spared {
		return nil
	}
	mark := func() error { return raiseMark(b, abandonedName(e.Stream), e.Backup) }
	err := mark()
	if err != nil && !errors.Is(err, ErrSilent) && eachAbandoned(b, e, spared, deleteUnmarked) == nil { // a full target has room for the mark only now
		err = mark()
	}
	if err != nil {
		return err
	}
	return eachAbandoned(b, e, spared, deleteSnapshots)
}

// DeleteParts frees the room of a backup that has been given up because its seal has failed.
func DeleteParts(b Bucket, seal *wire.Task) error {
	if err := checkOwner(b, seal.Stream); err != nil {
		return err
	}
	if err := raiseMark(b, abandonedName(seal.Stream), seal.Backup); err != nil {
		return err
	}
	var named []string
	for _, part := range seal.Parts {
		named = append(named, partPrefix(part))
	}
	return eachAbandoned(b, seal, seal.Backup-1, func(b Bucket, backup memory.Time, parts []string) error {
		mayBePatch := func(folder string) bool { return !slices.Contains(named, folder) } // that is still being written
		return deleteSnapshots(b, backup, slices.DeleteFunc(parts, mayBePatch))
	})
}

func eachAbandoned(b Bucket, e *wire.Task, spared memory.Time, visit func(b Bucket, backup memory.Time, parts []string) error) error {
	times, err := backupTimes(b)
	if err == nil { // after the listing, as in deleteFolders
		err = checkOwner(b, e.Stream)
	}
	for _, backup := range times {
		if err != nil || backup <= spared || backup > e.Backup {
			continue
		}
		if err = checkSealed(b, backup); !unusable(err) {
			continue
		}
		var parts []string
		if parts, err = partFolders(b, backup, e.Stream); err == nil {
			err = visit(b, backup, parts)
		}
	}
	return err
}

// partFolders returns the folders of a backup's own parts.
func partFolders(b Bucket, backup memory.Time, stream uint64) ([]string, error) {
	names, err := b.List(backupPrefix(backup))
	if err != nil {
		return nil, err
	}
	needed := []string{incrementsPrefix(backup, stream)}
	err = eachNamed(b, needed[0], func(name string) error {
		if patch, ok := parsePatch(backup, name); ok {
			needed = append(needed, partPrefix(patch))
		}
		return nil
	})
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, "/") || slices.Contains(needed, name) }), err
}

// deleteSnapshots takes the manifest first, as deleteBackup does.
func deleteSnapshots(b Bucket, backup memory.Time, parts []string) error {
	err := b.Delete(backupPrefix(backup) + manifestName)
	for i := 0; i < len(parts) && err == nil; i++ {
		err = deleteFolder(b, parts[i])
	}
	if err != nil {
		return err
	}
	return b.Delete(backupPrefix(backup)) // if it is empty
}

// deleteUnmarked needs no room. A seal names only parts that had their index before the backup was given up, so the others
// can go. For the rest, deleting the object wantedName does what the mark would have done.
func deleteUnmarked(b Bucket, backup memory.Time, parts []string) (err error) {
	for _, part := range parts {
		if err != nil {
			break
		}
		var idx index
		if idx, err = getOne[index](b, part+indexName); err == nil && idx.Wanted {
			if err = b.Delete(part + wantedName); err == nil {
				err = checkSealed(b, backup)
			}
		}
		if unusable(err) {
			err = deleteFolder(b, part)
		}
	}
	return err
}

// checkSealed also fails for a manifest that a late seal has put into an emptied folder.
func checkSealed(b Bucket, backup memory.Time) error {
	m, err := getOne[manifest](b, backupPrefix(backup)+manifestName)
	if err == nil {
		_, err = indexes(b, m.Parts)
	}
	return err
}

// checkNotAbandoned fails a seal that has come too late, so that no prune relies on it.
func checkNotAbandoned(b Bucket, e *wire.Task, parts []index) error {
	var wanted []string
	for i, part := range e.Parts {
		if parts[i].Wanted {
			wanted = append(wanted, partPrefix(part)+wantedName)
		}
	}
	if _, err := getJSON[bool](b, wanted...); err != nil {
		return err
	}
	mark, err := getOrZero[memory.Time](b, abandonedName(e.Stream))
	if err == nil && e.Backup <= mark {
		return errDeleted
	}
	return err
}

// lastDue also finds a backup that an earlier prune has sealed, and whose own seal was never logged.
func lastDue(b Bucket, e *wire.Task) (memory.Time, error) {
	if !e.NoneKnown {
		return e.Last, nil
	}
	times, err := backupTimes(b)
	if err != nil {
		return 0, err
	}
	for _, backup := range slices.Backward(times) {
		switch m, err := getOne[manifest](b, backupPrefix(backup)+manifestName); {
		case err != nil && !unusable(err):
			return 0, err
		case err == nil && m.Stream == e.Stream && backup <= e.Backup:
			if _, err := indexes(b, m.Parts); !unusable(err) {
				return backup, err
			}
		}
	}
	return 0, nil
}

// prune also deletes the notes that the oldest backup left reflects. That backup
// holds the evidence of their erases.
func prune(b Bucket, stream uint64, upTo memory.Time) error {
	if err := deleteBackups(b, stream, upTo); err != nil {
		return err
	}
	times, err := backupTimes(b)
	if err != nil || len(times) == 0 {
		return err
	}
	if err := pruneEvidence(b, times[0]); !unusable(err) {
		return err
	}
	return nil // that backup is not whole, so the notes stay until its own turn comes
}

func pruneEvidence(b Bucket, oldest memory.Time) error {
	m, err := getOne[manifest](b, backupPrefix(oldest)+manifestName)
	if err != nil {
		return err
	}
	parts, err := indexes(b, m.Parts)
	if err != nil {
		return err
	}
	for _, part := range parts {
		runs, err := listRuns(b, m.Stream, part.After.Shard)
		if err := errors.Join(err, deleteRuns(b, runs, part.After.Note)); err != nil {
			return err
		}
	}
	l, err := readLineage(b)
	return errors.Join(err, deleteStreams(b, l.Streams[:max(slices.Index(l.Streams, m.Stream), 0)]))
}

func deleteStreams(b Bucket, streams []uint64) error {
	for _, stream := range streams {
		if err := deleteFolder(b, streamPrefix(stream)); err != nil {
			return err
		}
	}
	return nil
}
