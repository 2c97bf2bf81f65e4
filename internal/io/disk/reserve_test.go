package disk_test

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/lethe/internal/io/disk"
)

// A smallDisk has room for so many bytes, and gets back those of a file that is removed.
type smallDisk struct {
	vfs.FS
	free, reserved *atomic.Int64
}

type smallFile struct {
	vfs.File
	disk smallDisk
}

func (d smallDisk) take(bytes int64) error {
	if d.free.Add(-bytes) < 0 {
		d.free.Store(0)
		return syscall.ENOSPC
	}
	return nil
}

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(max(d.free.Load(), 0))}, nil
}

func (d smallDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(name, category)
	return smallFile{f, d}, err
}

func (d smallDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, category, opts...)
	return smallFile{f, d}, err
}

func (d smallDisk) Remove(name string) error {
	if info, err := d.Stat(name); err == nil && d.PathBase(name) == "reserve" {
		d.free.Add(d.reserved.Swap(0))
	} else if err == nil {
		d.free.Add(info.Size())
	}
	return d.FS.Remove(name)
}

func (f smallFile) Preallocate(_, length int64) error {
	return f.disk.take(length - f.disk.reserved.Swap(length))
}

func (f smallFile) Write(p []byte) (int, error) {
	if err := f.disk.take(int64(len(p))); err != nil {
		return 0, err
	}
	return f.File.Write(p)
}

func (f smallFile) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.disk.take(int64(len(p))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(p, offset)
}

func TestAStoreOnAFullDiskOpensAndFreesItsGarbage(t *testing.T) {
	mem := filled(t, 100)
	d := smallDisk{mem, new(atomic.Int64), new(atomic.Int64)}
	d.free.Store(48 << 20)
	for range 2 { // the second time needs a new reserve
		store, _ := recovered(t, d, 100)
		garbage, err := store.ListSegments()
		must(t, err)
		for id := range garbage {
			must(t, store.RemoveSegment(id))
		}
		for id := uint32(1); err == nil; id++ {
			disk.AwaitReserve(store)
			err = store.AppendSegment(id, 0, make([]byte, 1<<20))
		}
		if !errors.Is(err, disk.ErrFull) || d.free.Load() != 0 {
			t.Fatalf("with %d bytes free: %v", d.free.Load(), err)
		}
		mem = mem.CrashClone(vfs.CrashCloneCfg{})
		d.FS = mem
	}
	store, _ := recovered(t, d, 100)
	must(t, store.Close())
}
