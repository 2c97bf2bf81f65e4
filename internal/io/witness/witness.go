// Package witness keeps a node's sync counter in the machine's memory, outside
// the data directory. The counter survives the process but not the machine, so a
// disk that has reached it is no old copy, and lost nothing to a power cut.
package witness

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/lanternway/lethe/internal/wire"
)

// A Witness is a small file, mapped into memory so that a Store is one
// instruction, which no kill can tear.
type Witness struct {
	page   *page
	path   string
	voided *uint64

	// Elsewhere is the count of the other directory that the node has last run from, or nil.
	Elsewhere *uint64
	// Arrivals are those at this node's address.
	Arrivals Arrivals
}

type page struct {
	// next is the count plus one, or zero if there is none.
	next atomic.Uint64
	// boot makes the file worthless after a reboot, in case its folder is on a
	// disk. There it could outlive a power cut with a count that is too low.
	boot [sha256.Size]byte
}

const pageSize = int(unsafe.Sizeof(page{}))

// Path returns the file for a node and its data directory. An empty folder
// stands for the machine's memory file system, or its temporary directory.
func Path(folder, dataDir string, id wire.NodeID) (string, error) {
	dataDir, err := filepath.Abs(dataDir)
	if err != nil {
		return "", err
	}
	// Two spellings of one directory must not get a witness each: the one left
	// behind would vouch for an old copy.
	if dataDir, err = filepath.EvalSymlinks(dataDir); err != nil {
		return "", err
	}
	return pathOf(folder, dataDir, id), nil
}

// latestPath returns the file that says which witness a node at an address has last run with.
// The address tells it from nodes of the same id in other clusters.
func latestPath(folder, address string, id wire.NodeID) string {
	return pathOf(folder, address, id) + "-latest"
}

// nameOf returns what the file at latestPath holds.
func nameOf(path string) uint64 { return xxhash.Sum64String(filepath.Base(path)) }

func pathOf(folder, name string, id wire.NodeID) string {
	sum := sha256.Sum256([]byte(name))
	return filepath.Join(cmp.Or(folder, DefaultFolder()), fmt.Sprintf("lethe-%x-node%d", sum[:12], id))
}

// DefaultFolder is what an empty folder stands for.
func DefaultFolder() string {
	const memory = "/dev/shm"
	if info, err := os.Stat(memory); err == nil && info.IsDir() {
		return memory
	}
	return os.TempDir()
}

// Take opens the witness for a run of a node. It is void if the node has since run from
// another directory on this machine, because this one then lacks what it did there.
func Take(folder, dataDir, address string, id wire.NodeID) (*Witness, error) {
	path, err := Path(folder, dataDir, id)
	if err != nil {
		return nil, err
	}
	w, err := Open(path)
	if err != nil {
		return nil, err
	}
	latest, err := Open(latestPath(folder, address, id))
	if err != nil {
		return nil, err
	}
	w.Arrivals = Arrivals(latest.path + arrivalSuffix)
	if last, ok := latest.Load(); ok && last != nameOf(path) {
		w.void()
		w.Elsewhere = w.countOfOther(id, last)
	}
	latest.Store(nameOf(path))
	return w, nil
}

func (w *Witness) countOfOther(id wire.NodeID, name uint64) *uint64 {
	for _, path := range w.others(id) {
		if next := peek(path); next != 0 && nameOf(path) == name {
			return new(next - 1)
		}
	}
	return nil
}

func (w *Witness) others(id wire.NodeID) (paths []string) {
	folder, suffix := filepath.Dir(w.path), fmt.Sprint("-node", id)
	files, _ := os.ReadDir(folder) // what cannot be read is no sign
	for _, file := range files {
		if path := filepath.Join(folder, file.Name()); strings.HasSuffix(path, suffix) && path != w.path {
			paths = append(paths, path)
		}
	}
	return paths
}

// peek returns a page's first word, or zero.
func peek(path string) uint64 {
	if info, err := os.Lstat(path); err != nil || !info.Mode().IsRegular() || info.Size() != int64(pageSize) {
		return 0
	}
	if data, _ := os.ReadFile(path); len(data) == pageSize {
		return binary.NativeEndian.Uint64(data)
	}
	return 0
}

// Forget takes a stopped node's witness from it, as a reboot would. The Arrivals stay, since they are of other stores too.
func Forget(folder, dataDir, address string, id wire.NodeID) error {
	path, err := Path(folder, dataDir, id)
	if err != nil {
		return err
	}
	// RemoveAll does not mind if there is none.
	return errors.Join(os.RemoveAll(path), os.RemoveAll(latestPath(folder, address, id)))
}

// Boot names this run of the machine. It is empty if the system does not say.
func Boot() string {
	boot, err := bootID()
	if err != nil {
		return ""
	}
	return fmt.Sprintf("%x", xxhash.Sum64(boot))
}

// Open maps the file at path for the rest of the process's life. It makes the
// file if there is none.
func Open(path string) (*Witness, error) {
	boot, err := bootID()
	if err != nil {
		return nil, fmt.Errorf("identify this boot: %w", err)
	}
	return open(path, sha256.Sum256(boot))
}

func open(path string, boot [sha256.Size]byte) (*Witness, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	var stat syscall.Stat_t
	if err := syscall.Fstat(int(f.Fd()), &stat); err != nil {
		return nil, err
	}
	if int(stat.Uid) != os.Geteuid() || stat.Mode&0o077 != 0 {
		return nil, errors.New(path + " is open to other users")
	}
	if stat.Size < int64(pageSize) {
		// Written, not just extended: on a full file system a hole would fault.
		if _, err := f.Write(make([]byte, pageSize)); err != nil {
			return nil, err
		}
	}
	mapped, err := syscall.Mmap(int(f.Fd()), 0, pageSize, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	p := (*page)(unsafe.Pointer(&mapped[0]))
	if p.boot != boot {
		p.next.Store(0)
		p.boot = boot
	}
	return &Witness{page: p, path: path}, nil
}

// Load returns the last count that was stored since the machine booted.
func (w *Witness) Load() (count uint64, ok bool) {
	next := w.page.next.Load()
	return max(next, 1) - 1, next > 0
}

func (w *Witness) void() {
	if count, ok := w.Load(); ok {
		w.voided = &count
	}
	w.page.next.Store(0)
}

// Voided returns the count that this process has voided, or nil. It vouches for nothing, but still shows a disk that is behind it.
func (w *Witness) Voided() *uint64 { return w.voided }

// Store sets the count.
func (w *Witness) Store(count uint64) { w.page.next.Store(count + 1) }
