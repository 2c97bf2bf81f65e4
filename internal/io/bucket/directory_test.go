package bucket_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/bucket"
	"github.com/lanternway/lethe/internal/wire"
)

const stream = 7

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, location string) backup.Bucket {
	b, err := bucket.Open(location)
	check(t, err)
	return b
}

func run(b backup.Bucket, kind wire.TaskKind) error {
	_, err := backup.Run(b, &wire.Task{Kind: kind, Stream: stream, Backup: memory.LastTime}, 1, 1)
	return err
}

func takeUp(t *testing.T, dir string) backup.Bucket {
	b := open(t, dir)
	check(t, run(b, wire.OwnTask))
	return b
}

// A share is a target that comes and goes at a mount point.
type share struct {
	*testing.T
	point, other string // other holds whichever directory is not at the point
}

// swap mounts or unmounts it.
func (s share) swap() {
	check(s.T, os.Rename(s.point, s.point+"~"), os.Rename(s.other, s.point), os.Rename(s.point+"~", s.other))
}

// A swapping has its share come or go before one of its calls.
type swapping struct {
	backup.Bucket
	share
	calls int
}

func (s *swapping) step() {
	if s.calls--; s.calls == -1 {
		s.swap()
	}
}

func (s *swapping) Put(name string, data []byte) error    { s.step(); return s.Bucket.Put(name, data) }
func (s *swapping) Get(names ...string) ([][]byte, error) { s.step(); return s.Bucket.Get(names...) }
func (s *swapping) List(folder string) ([]string, error)  { s.step(); return s.Bucket.List(folder) }
func (s *swapping) Delete(names ...string) error          { s.step(); return s.Bucket.Delete(names...) }

// swapAnywhere tells a story for each call at which the share can come or go. Its mount
// point is bare, or was once a target by mistake.
func swapAnywhere(t *testing.T, story func(s *swapping)) {
	for _, used := range []bool{false, true} {
		for calls, more := 0, true; more; calls++ {
			s := share{t, t.TempDir(), t.TempDir()}
			if takeUp(t, s.point); used {
				check(t, run(takeUp(t, s.other), wire.VacateTask))
			}
			b := &swapping{open(t, s.point), s, calls}
			story(b)
			more = b.calls < 0
		}
	}
}

func TestEvidenceUnderAMountPointConfirmsNothing(t *testing.T) {
	swapAnywhere(t, func(s *swapping) {
		s.swap()
		shipment := &backup.Shipment{
			Watch: backup.Watch{Journal: backup.Journal{Stream: wire.Stream{ID: stream}, Last: backup.Position{Shard: 1, Note: 1}}},
			Notes: []json.RawMessage{wire.JSON(backup.Note{Time: 2, Epoch: 1})},
		}
		confirmed := shipment.Ship(s) == nil
		if found, _ := filepath.Glob(s.point + "/evidence/*/1/*/*"); confirmed && len(found) != 2 {
			t.Errorf("a shipment is confirmed, and of its run and its mark the share has %q", found)
		}
	})
}

const part = "/backups/20300101T000000.000000Z/1-1"

func TestABackupThatCountsAsDeletedIsGone(t *testing.T) {
	swapAnywhere(t, func(s *swapping) {
		check(t, open(t, s.point).Put(part[1:]+"/000000", []byte("rows")))
		err, server := run(s, wire.PruneTask), s.other
		if s.calls >= 0 {
			check(t, err)
			server = s.point
		}
		if _, left := os.Stat(server + part); err == nil && left == nil {
			t.Error("the deletion has succeeded, and the share has the chunk")
		}
	})
}

func TestWhatIsNoTargetNeitherTakesNorLacksAnObject(t *testing.T) {
	bare := t.TempDir()
	for _, dir := range []string{bare, bare + "/gone"} {
		b := open(t, dir)
		_, getErr := b.Get("pulse")
		_, listErr := b.List("backups/")
		for i, err := range []error{getErr, listErr, b.Delete("pulse"), b.Put("pulse", nil), b.Swap("backups/chunk", nil, nil)} {
			if !errors.Is(err, backup.ErrNoLineage) {
				t.Errorf("call %d: %v", i, err)
			}
		}
	}
	if made, _ := os.ReadDir(bare); len(made) > 0 {
		t.Errorf("they have made %v", made)
	}
	check(t, takeUp(t, bare+"/new/target").Put("backups/chunk", nil))
}

func TestADeletionTakesTheFoldersThatACrashLeftEmpty(t *testing.T) {
	dir := t.TempDir()
	b := takeUp(t, dir)
	check(t, os.MkdirAll(dir+part, 0o700), run(b, wire.PruneTask))
	if left, err := b.List("backups/"); err != nil || len(left) > 0 {
		t.Errorf("it leaves %q, %v", left, err)
	}
}
