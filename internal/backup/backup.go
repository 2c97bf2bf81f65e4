// Package backup copies shards to a target, and brings them back without anything
// that has been erased, or has expired, since.
//
// A backup alone cannot do that. So each shard also keeps a journal of whatever
// hides rows, and sends it to the target before any of it is confirmed. A restore
// first shows that the journals have no gap, and then takes each row through all
// that happened after its backup.
//
//	lineage                              the streams that have used the target, and the claims to it
//	identity/about                       its date, or its folder's inode, tells the target from a copy
//	pulse                                when its cluster was last alive
//	reserve/                             filler, which gives its room to evidence once the target is full
//	evidence/STREAM/SHARD/notes/FROM-TO  a run of a journal; -early follows if it went ahead of increments
//	evidence/STREAM/SHARD/end/TO         how far the journal goes, at least
//	evidence/STREAM/SHARD/end/FLAG-N     what the shard has found since adoption N
//	evidence/STREAM/adoptions            the last adoption that was made here
//	evidence/STREAM/api-keys             the digests of its live API keys
//	evidence/STREAM/cut                  where its restore ended the journals before it
//	evidence/STREAM/ceiling              the time that its restore gave to evidence from wrong clocks
//	evidence/STREAM/base                 the backup that it was restored from
//	evidence/STREAM/base-parts           when each part of that was taken
//	evidence/STREAM/deleted              the time up to which it deletes backups
//	evidence/STREAM/watermarks-NODE      up to when the node's shards have sent all their writes
//	backups/TIME/SHARD-TIME/NUMBER       a chunk of a shard's snapshot
//	backups/TIME/SHARD-TIME/wanted       goes first if the backup is given up on a full target
//	backups/TIME/SHARD-TIME/index        written after its chunks
//	backups/TIME/escort-key-STREAM       opens the records that have gone with erases, until the next backup began
//	backups/TIME/manifest                written after its parts
//	backups/TIME/increments-STREAM/      the writes until the next backup began, in:
//	    node-ID/TIME-NONCE               a parcel, with increments of all the shards that a node leads
//	    range-FIRST-LAST/FROM-TO-N       a bundle, with those of one range from many parcels
//	    patch-FIRST-LAST-SHARD-TIME-N    names a later part of one shard, which follows a gap; N counts its repairs
//
// Whatever takes a Bucket blocks, so a node calls it off its loop.
package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A Bucket is a target. Its methods are safe for concurrent use, and what one
// caller has put, the next finds. Every call ends, though one that has failed may take
// effect later. Only the target itself can say that an object is missing: a Bucket
// that may be looking elsewhere fails, with ErrNoLineage if it finds none there.
type Bucket interface {
	// Put returns once the object is durable. It is never seen in part.
	Put(name string, data []byte) error
	// Swap is Put if the object is the old one, or is missing and old is nil, at the
	// very moment of the write. Otherwise it returns ErrChanged and stores nothing.
	// One call writes at most once, however late.
	Swap(name string, old, data []byte) error
	// Get returns the objects in order, with nil for any that does not exist.
	Get(names ...string) ([][]byte, error)
	// List returns the full names of what lies directly in a folder, sorted. A
	// folder's name ends in a slash.
	List(folder string) ([]string, error)
	// Delete passes over names that do not exist, and over a folder that is not empty.
	Delete(names ...string) error
	// Check returns an error if the target keeps what is deleted, or cannot Swap.
	Check() error
}

// ErrChanged is the failure of a Swap.
var ErrChanged = errors.New("another writer has changed the object")

// ErrSilent is the failure of a call that was waited for in vain. The next is likely to take as long.
var ErrSilent = errors.New("the target has not answered")

// ErrPassing is a failure that a store has now and then, and that the next call is likely to be spared.
var ErrPassing = errors.New("the target fails for now")

// The ways in which an object can be of no use.
var (
	ErrMissing = errors.New("is missing")
	ErrDamaged = errors.New("is damaged")
)

func unusable(err error) bool { return errors.Is(err, ErrMissing) || errors.Is(err, ErrDamaged) }

// HoldsRows reports whether the object is in a backup.
func HoldsRows(name string) bool { return strings.HasPrefix(name, BackupsPrefix) }

// The names that a Bucket may need to know.
const (
	LineageName   = "lineage" // the first object of a target, which stays for good
	BackupsPrefix = "backups/"
)

const (
	pulseName      = "pulse"
	evidencePrefix = "evidence/"
	manifestName   = "manifest"
	wantedName     = "wanted"
	indexName      = "index"
	partFormat     = "%d-%d/" // its shard and time
	timeLayout     = "20060102T150405.000000Z"
)

func streamPrefix(stream uint64) string { return fmt.Sprintf("%s%016x/", evidencePrefix, stream) }

func backupPrefix(backup memory.Time) string {
	return BackupsPrefix + backup.UTC().Format(timeLayout) + "/"
}

func partPrefix(p wire.Part) string {
	return backupPrefix(p.Backup) + fmt.Sprintf(partFormat, p.Shard, p.Time)
}

func chunkName(p wire.Part, i int) string { return fmt.Sprintf("%s%06d", partPrefix(p), i) }

// backupTimes returns the backups that have a folder, oldest first.
func backupTimes(b Bucket) (times []memory.Time, _ error) {
	names, err := b.List(BackupsPrefix)
	for _, name := range names {
		if t, err := time.Parse(BackupsPrefix+timeLayout+"/", name); err == nil {
			times = append(times, memory.TimeOf(t))
		}
	}
	return times, err
}

// An object is the magic, a checksum and the compressed body. The checksum covers
// the name too, so that no object can pass for another.
const magic = "lethe backup 1\n"

func checksum(name string, compressed []byte) []byte {
	hash := sha256.New()
	hash.Write([]byte(name + "\n"))
	hash.Write(compressed)
	return hash.Sum(nil)
}

func pack(name string, body []byte) []byte {
	compressed := s2.Encode(nil, body)
	return bytes.Join([][]byte{[]byte(magic), checksum(name, compressed), compressed}, nil)
}

func unpack(name string, object []byte) ([]byte, error) {
	if object == nil {
		return nil, fmt.Errorf("%s %w", name, ErrMissing)
	}
	rest, ok := bytes.CutPrefix(object, []byte(magic))
	if ok && len(rest) > sha256.Size && bytes.Equal(rest[:sha256.Size], checksum(name, rest[sha256.Size:])) {
		if body, err := s2.Decode(nil, rest[sha256.Size:]); err == nil {
			return body, nil
		}
	}
	return nil, fmt.Errorf("%s %w", name, ErrDamaged)
}

func get(b Bucket, name string) ([]byte, error) {
	objects, err := b.Get(name)
	if err != nil {
		return nil, err
	}
	return unpack(name, objects[0])
}

func putJSON(b Bucket, name string, value any) error {
	return b.Put(name, pack(name, wire.JSON(value)))
}

// getJSON decodes each of the objects into a T.
func getJSON[T any](b Bucket, names ...string) ([]T, error) {
	objects, err := b.Get(names...)
	if err != nil {
		return nil, err
	}
	values := make([]T, len(names))
	for i, name := range names {
		if err := unpackJSON(name, objects[i], &values[i]); err != nil {
			return nil, err
		}
	}
	return values, nil
}

func unpackJSON(name string, object []byte, into any) error {
	body, err := unpack(name, object)
	if err == nil && json.Unmarshal(body, into) != nil {
		return fmt.Errorf("%s %w", name, ErrDamaged)
	}
	return err
}

func getOne[T any](b Bucket, name string) (value T, err error) {
	values, err := getJSON[T](b, name)
	if err != nil {
		return value, err
	}
	return values[0], nil
}

func getOrZero[T any](b Bucket, name string) (T, error) {
	value, err := getOne[T](b, name)
	if errors.Is(err, ErrMissing) {
		err = nil
	}
	return value, err
}

const maxSwaps = 8

// update changes an object, which is the zero T while it is missing, in one step.
// No value may come twice, or a late update could take it for the one that it had read.
func update[T any](b Bucket, name string, change func(*T) error) (err error) {
	for range maxSwaps {
		if err = tryUpdate(b, name, change); !errors.Is(err, ErrChanged) && !errors.Is(err, ErrPassing) {
			break
		}
	}
	return err
}

func tryUpdate[T any](b Bucket, name string, change func(*T) error) error {
	var value T
	old, err := b.Get(name)
	if err == nil && old[0] != nil {
		err = unpackJSON(name, old[0], &value)
	}
	if err != nil {
		return err
	}
	before := wire.JSON(value)
	if err := change(&value); err != nil {
		return err
	}
	if after := wire.JSON(value); !bytes.Equal(before, after) {
		return b.Swap(name, old[0], pack(name, after))
	}
	return nil
}

// deleteFolder goes one folder at a time, since a target may hold millions of names.
func deleteFolder(b Bucket, folder string) error {
	names, err := b.List(folder)
	var objects []string
	for _, name := range names {
		if !strings.HasSuffix(name, "/") {
			objects = append(objects, name)
		} else if err == nil {
			err = deleteFolder(b, name)
		}
	}
	if err != nil {
		return err
	}
	return b.Delete(append(objects, folder)...) // a crash may have left it empty
}
