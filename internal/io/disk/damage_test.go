package disk_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/lethe/internal/io/disk"
	"github.com/lanternway/lethe/internal/verify/longtest"
)

// A frame is where one sync lies in a file of the commit log.
type frame struct {
	start, end int
	before     int // the number of batches in all earlier frames
}

var batchNumber = regexp.MustCompile(countKey + `(\d+)`)

// newestLog returns the path of that file, and its frames.
func newestLog(t *testing.T, fs vfs.FS) (path string, frames []frame) {
	names, err := fs.List(dir)
	must(t, err)
	path = fs.PathJoin(dir, slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "commits-0") })))
	log := readFile(t, fs, path)
	for at := 0; at+8 < len(log) && binary.BigEndian.Uint32(log[at:]) > 0; at = frames[len(frames)-1].end {
		first, err := strconv.Atoi(string(batchNumber.FindSubmatch(log[at:])[1]))
		must(t, err)
		frames = append(frames, frame{at, at + 8 + int(binary.BigEndian.Uint32(log[at:])), first - 1})
	}
	return path, frames
}

func copyOf(fs *vfs.MemFS) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

func batchesIn(t *testing.T, fs vfs.FS) (int, error) {
	store, err := disk.Open(dir, small(fs))
	if err != nil {
		return 0, err
	}
	defer store.Close()
	return survivors(t, store)
}

// A damaged store is refused, or has lost nothing. Only the loss of the log's very end
// may pass for an old copy, and then all before it must be there.
func TestDamageIsNoticed(t *testing.T) {
	longtest.Mark(t)
	random := rand.New(rand.NewPCG(1, 2))
	refused := map[string]int{}
	for _, count := range []int{200, 500, 1200} {
		whole := filled(t, count)
		newest, frames := newestLog(t, whole)
		names, err := whole.List(dir)
		must(t, err)
		slices.Sort(names)
		for _, name := range names {
			path := whole.PathJoin(dir, name)
			for trial := range 18 {
				fs, lost := copyOf(whole), func(frame) bool { return true }
				switch data := readFile(t, fs, path); {
				case trial == 0:
					must(t, fs.Remove(path))
				case len(data) == 0, trial >= 12 && path != newest:
					continue
				case trial < 4:
					size := random.IntN(len(data))
					writeFile(t, fs, path, data[:size])
					lost = func(f frame) bool { return f.end > size }
				default:
					from := random.IntN(len(data))
					to := from + 1
					if trial >= 12 {
						to = min(to+random.IntN(32<<10), len(data))
					}
					for at := from; at < to; at++ {
						data[at] ^= 1 << random.IntN(8)
					}
					writeFile(t, fs, path, data)
					lost = func(f frame) bool { return from < f.end && frames[len(frames)-1].start < to }
				}
				want := count
				if i := slices.IndexFunc(frames, lost); path == newest && i >= 0 {
					want = frames[i].before
				}
				if got, err := batchesIn(t, fs); errors.Is(err, disk.ErrCorrupt) {
					refused[strings.Trim(cmp.Or(filepath.Ext(name), name), "0123456789.-")]++
				} else if err != nil || got != want {
					t.Errorf("damage %d to %s has left %d batches, not %d: %v", trial, name, got, want, err)
				}
			}
		}
	}
	if refused["sst"] == 0 || refused["log"] == 0 || refused["MANIFEST"] == 0 {
		t.Errorf("refusals by kind of file: %v", refused)
	}
}

// oneLog returns a disk whose batches are all in one file, in frames of the given sizes.
func oneLog(t *testing.T, sizes ...int) *vfs.MemFS {
	fs, count := vfs.NewCrashableMem(), 0
	store, err := disk.Open(dir, disk.Options{FS: fs, CacheBytes: 64 << 20})
	must(t, err)
	for _, size := range sizes {
		for range size {
			count++
			must(t, commit(store, count))
		}
		must(t, store.Sync())
	}
	must(t, store.Close())
	return fs
}

func TestDamageBeforeASoundFrameIsNoTornTail(t *testing.T) {
	whole := oneLog(t, slices.Repeat([]int{1}, 50)...)
	path, frames := newestLog(t, whole)
	for name, damage := range map[string]func(log []byte, at int){
		"a bit of its data":       func(log []byte, at int) { log[at+12] ^= 1 },
		"a low bit of its length": func(log []byte, at int) { log[at+3] ^= 1 },
		"a length past the end":   func(log []byte, at int) { log[at] ^= 1 },
		"a sector of zeros":       func(log []byte, at int) { clear(log[at&^511:][:512]) },
		"a block of noise":        func(log []byte, at int) { _, _ = rand.NewChaCha8([32]byte{}).Read(log[at&^4095:][:4096]) },
		"all but the last frame":  func(log []byte, _ int) { clear(log[:frames[len(frames)-1].start]) },
	} {
		fs := copyOf(whole)
		log := readFile(t, fs, path)
		damage(log, frames[10].start)
		writeFile(t, fs, path, log)
		if count, err := batchesIn(t, fs); !errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("%s: the store has %d of %d batches, and says: %v", name, count, len(frames), err)
		}
	}
}

// A power loss keeps any of the sectors that were being written.
func TestALastFrameMayBeTornInAnyOrder(t *testing.T) {
	whole, random := oneLog(t, 5, 5, 30), rand.New(rand.NewPCG(1, 3))
	path, frames := newestLog(t, whole)
	last, written := frames[len(frames)-1], readFile(t, whole, path)
	for range 40 {
		fs, log := copyOf(whole), bytes.Clone(written)
		for sector, odds := last.start&^511, 2+random.IntN(8); sector < last.end; sector += 512 {
			if random.IntN(odds) == 0 {
				clear(log[max(sector, last.start):min(sector+512, last.end)])
			}
		}
		writeFile(t, fs, path, log)
		if count, err := batchesIn(t, fs); err != nil || count != last.before {
			t.Fatalf("the store has %d batches, not %d: %v", count, last.before, err)
		}
	}
}
