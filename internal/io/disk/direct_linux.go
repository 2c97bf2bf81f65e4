package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A directWriter writes over blocks of a file and syncs them, in one request to the
// kernel's asynchronous I/O, so that no thread need wait. One that did would have the
// scheduler's monitor poll until it returned, which costs more than the sync.
// A nil directWriter declines every write.
type directWriter struct {
	context uintptr
	ended   int    // an eventfd
	blocks  []byte // mapped, and so aligned
	request request

	underWay bool
	written  int64
	err      error

	path string
	// The file is open twice, or both are -1. A write through the first ends only once it is
	// durable. A request's own flag for that would not do: gVisor ignores it without a word.
	synced, unsynced int
}

// A request is the kernel's struct iocb, on a little-endian machine.
type request struct {
	_, _, _, writeFlags uint32
	opcode, _           uint16
	fd                  uint32
	buffer, length      uint64
	offset, _           int64
	flags, eventFD      uint32
}

// maxDirectBytes is the most that one write takes.
const maxDirectBytes = 4 << 20

const (
	opcodeWrite = 1 // IOCB_CMD_PWRITE
	flagEventFD = 1 // IOCB_FLAG_RESFD
)

// newDirectWriter returns nil where the kernel offers no asynchronous I/O.
func newDirectWriter() *directWriter {
	events, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil
	}
	w := &directWriter{ended: events, synced: -1, unsynced: -1}
	w.blocks, err = unix.Mmap(-1, 0, maxDirectBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err == nil {
		_, _, _ = unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&w.context)), 0)
	}
	if w.context == 0 {
		_ = w.close()
		return nil
	}
	w.request = request{
		opcode: opcodeWrite, writeFlags: unix.RWF_NOWAIT,
		buffer: uint64(uintptr(unsafe.Pointer(&w.blocks[0]))), flags: flagEventFD, eventFD: uint32(events),
	}
	return w
}

// openFile aims the writes at a file, if its file system takes direct ones.
func (w *directWriter) openFile(path string) {
	if w == nil {
		return
	}
	const flags = unix.O_WRONLY | unix.O_DIRECT | unix.O_CLOEXEC
	w.path = path
	w.synced, _ = unix.Open(path, flags|unix.O_DSYNC, 0)
	w.unsynced, _ = unix.Open(path, flags, 0)
}

func (w *directWriter) isOpen() bool { return w != nil && w.synced >= 0 && w.unsynced >= 0 }

func (w *directWriter) signal() (fd int, ok bool) {
	if w == nil {
		return 0, false
	}
	return w.ended, true
}

func (w *directWriter) fill(first, second []byte, zeros int64) (blocks []byte) {
	filled := len(append(append(w.blocks[:0], first...), second...))
	blocks = w.blocks[:wholeBlocks(int64(filled)+zeros)]
	clear(blocks[filled:])
	return blocks
}

// write is like start, but it waits, may lengthen the file, and leaves the sync to its caller.
func (w *directWriter) write(at int64, first, second []byte, zeros int64) (taken bool, _ error) {
	if !w.isOpen() || int64(len(first)+len(second))+zeros > maxDirectBytes {
		return false, nil
	}
	blocks := w.fill(first, second, zeros)
	written, err := unix.Pwrite(w.unsynced, blocks, at)
	if err != nil && !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.EINTR) {
		return true, &fs.PathError{Op: "write", Path: w.path, Err: err}
	}
	return written == len(blocks), nil
}

// start begins to make two pieces durable at the start of a block, with zeros up to the end of one.
func (w *directWriter) start(at int64, first, second []byte) (underWay bool) {
	w.request.fd, w.request.offset, w.request.length = uint32(w.synced), at, uint64(len(w.fill(first, second, 0)))

	list := &w.request
	w.written, w.err, w.underWay = 0, nil, true
	if _, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, w.context, 1, uintptr(unsafe.Pointer(&list))); errno != 0 {
		w.err, w.underWay = errno, false
	}
	return w.underWay
}

// hasEnded reports whether the write that was started has. If told to wait, it does until then.
func (w *directWriter) hasEnded(wait bool) bool {
	for w.underWay {
		var event struct{ _, _, result, _ int64 }
		var count uintptr
		var errno syscall.Errno
		if wait {
			count, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, w.context, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
		} else {
			count, _, errno = unix.RawSyscall6(unix.SYS_IO_GETEVENTS, w.context, 0, 1, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&unix.Timespec{})), 0)
		}
		switch {
		case errno == unix.EINTR:
			continue
		case errno != 0:
			// The write may still be under way, so nothing may take this for a refusal.
			w.err = fmt.Errorf("its end is unknown (%s): %w", errno.Error(), unix.EIO)
		case count == 0:
			return false
		case event.result < 0:
			w.err = syscall.Errno(-event.result)
		}
		w.written, w.underWay = event.result, false
	}
	return true
}

// outcome follows the end of a write. The kernel may have declined to take it.
func (w *directWriter) outcome() (taken bool, _ error) {
	switch err := w.err; {
	case errors.Is(err, unix.EAGAIN), err == nil && w.written < int64(w.request.length): // it would have had to wait, or the blocks are cached
		return false, nil
	case errors.Is(err, unix.EINVAL), errors.Is(err, errors.ErrUnsupported), errors.Is(err, unix.EPERM):
		_ = w.closeFile() // nothing waits to be written through it
		return false, nil
	case err != nil:
		return true, &fs.PathError{Op: "write", Path: w.path, Err: err}
	}
	return true, nil
}

// dropCached has the kernel forget the file's pages, which would make it decline.
func (w *directWriter) dropCached() {
	if w.isOpen() {
		_ = unix.Fadvise(w.synced, 0, 0, unix.FADV_DONTNEED) // only advice
	}
}

func (w *directWriter) closeFile() (err error) {
	if w == nil {
		return nil
	}
	for _, fd := range [...]int{w.synced, w.unsynced} {
		if fd >= 0 {
			err = errors.Join(err, unix.Close(fd))
		}
	}
	w.synced, w.unsynced = -1, -1
	return err
}

func (w *directWriter) close() (err error) {
	if w == nil {
		return nil
	}
	if w.context != 0 {
		_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, w.context, 0, 0) // fails only for an unknown context
	}
	if w.blocks != nil {
		err = unix.Munmap(w.blocks)
	}
	return errors.Join(err, unix.Close(w.ended))
}
