package disk_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/lanternway/lethe/internal/io/disk"
)

// residentBytes returns how much of a file the kernel has in memory.
func residentBytes(t *testing.T, file *os.File, size int) int {
	t.Helper()
	mapped, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
	must(t, err)
	defer func() { must(t, unix.Munmap(mapped)) }()
	pages := make([]byte, size/os.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), uintptr(size), uintptr(unsafe.Pointer(&pages[0]))); errno != 0 {
		t.Fatal(errno)
	}
	return bytes.Count(pages, []byte{1}) * os.Getpagesize()
}

func TestAScrubLeavesTheKernelsCacheAsItWas(t *testing.T) {
	const size, hot, extent = 16 << 20, 4 << 20, 20_000
	dir, data := t.TempDir(), make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	store, err := disk.Open(dir, disk.Options{CacheBytes: 1 << 20})
	must(t, err)
	defer store.Close()
	must(t, store.AppendSegment(1, 0, data))
	paths, err := filepath.Glob(filepath.Join(dir, "*.seg"))
	must(t, err)
	file, err := os.Open(paths[0])
	must(t, err)
	defer file.Close()
	must(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	if residentBytes(t, file, size) > 0 {
		t.Skip("this file system keeps its files in memory")
	}
	must(t, store.ReadSegment(1, 0, make([]byte, hot)))

	scrub := store.NewScrubber()
	for offset := 0; offset+extent <= size; offset += extent {
		got, err := scrub.Read(1, uint32(offset), extent)
		must(t, err)
		if !bytes.Equal(got, data[offset:offset+extent]) {
			t.Fatalf("the bytes at %d are wrong", offset)
		}
	}
	kept, all := residentBytes(t, file, hot), residentBytes(t, file, size)
	t.Logf("%d of %d hot bytes are left, and %d others have come", kept, hot, all-kept)
	if all-kept > (size-hot)/4 || kept < hot/2 {
		t.Fail()
	}
}

func TestAScrubFindsTheBytesInAnyOrder(t *testing.T) {
	const size = 3<<20 + 77
	data, random := make([]byte, size), rand.New(rand.NewPCG(1, 1))
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	store, err := disk.Open(t.TempDir(), disk.Options{CacheBytes: 1 << 20})
	must(t, err)
	defer store.Close()
	segments := [][]byte{data, data[1:]}
	for id, content := range segments {
		must(t, store.AppendSegment(uint32(id), 0, content))
	}
	scrub := store.NewScrubber()
	for range 300 {
		id, length, direction := random.IntN(2), 1+random.IntN(1<<random.IntN(20)), 1-2*random.IntN(2)
		content, lent := segments[id], map[int][]byte{}
		for offset, left := len(content)-length-random.IntN(2)*random.IntN(size/2), 20; left > 0 && offset >= 0 && offset+length <= len(content); left-- {
			lent[offset], err = scrub.Read(uint32(id), uint32(offset), uint32(length))
			must(t, err)
			offset += direction * length
		}
		for offset, got := range lent {
			if !bytes.Equal(got, content[offset:][:length]) {
				t.Fatalf("the %d bytes at %d of segment %d are wrong", length, offset, id)
			}
		}
		scrub.Release()
	}
	if _, err := scrub.Read(0, size-10, 11); err == nil {
		t.Error("a value that is cut short was read")
	}
}
