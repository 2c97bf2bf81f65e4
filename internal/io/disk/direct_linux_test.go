package disk

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// A directRig is a tail on a real file, whose next short frame can go the direct way.
type directRig struct {
	*tail
	vfs.File
	path   string
	frames []byte
	syncs  int // of the file, the ordinary way
}

func (r *directRig) SyncData() error {
	r.syncs++
	return r.File.SyncData()
}

func (r *directRig) writeFrame(size int) error {
	frame := bytes.Repeat([]byte{byte(1 + len(r.frames)%255)}, size)
	r.frames = append(r.frames, frame...)
	return r.write(frame)
}

func newDirectRig(t *testing.T) *directRig {
	r := &directRig{path: filepath.Join(t.TempDir(), "log")}
	var err error
	if r.File, err = vfs.Default.Create(r.path, vfs.WriteCategoryUnspecified); err != nil {
		t.Fatal(err)
	}
	r.tail = &tail{fuse: newFuse(), file: r, ahead: 4 * blockBytes, direct: newDirectWriter()}
	r.direct.openFile(r.path)
	t.Cleanup(func() { _, _ = r.close(), r.direct.close() })
	if err := errors.Join(r.writeFrame(100), r.writeFrame(100)); err != nil {
		t.Fatal(err)
	}
	if r.syncs != 1 {
		t.Skip("this file system takes no direct writes")
	}
	return r
}

// A write is durable by the mode of its descriptor, which every kernel must honour.
func TestADirectWriteAsksTheKernelToSync(t *testing.T) {
	r := newDirectRig(t)
	if mode, err := unix.FcntlInt(uintptr(r.direct.request.fd), unix.F_GETFL, 0); err != nil || mode&unix.O_DSYNC == 0 {
		t.Errorf("a direct write ends before it is durable: its descriptor has mode %#x (%v)", mode, err)
	}
}

func TestAFrameThatTheKernelDeclinesIsSyncedTheOrdinaryWay(t *testing.T) {
	for name, obstruct := range map[string]func(*directRig){
		"an unknown flag":       func(r *directRig) { r.direct.request.writeFlags |= 1 << 30 },
		"an unknown operation":  func(r *directRig) { r.direct.request.opcode = 1000 },
		"blocks that it lacks":  func(r *directRig) { _ = os.Truncate(r.path, blockBytes) },
		"a file that is closed": func(r *directRig) { _ = r.direct.closeFile() },
	} {
		t.Run(name, func(t *testing.T) {
			r := newDirectRig(t)
			obstruct(r)
			if err := r.writeFrame(2 * blockBytes); err != nil || r.syncs != 2 {
				t.Fatalf("the frame had %d syncs: %v", r.syncs-1, err)
			}
			if stored, err := os.ReadFile(r.path); !bytes.Equal(bytes.TrimRight(stored, "\x00"), r.frames) {
				t.Fatalf("the file does not hold the frames: %v", err)
			}
		})
	}
}

func TestADirectWriteThatFailsStopsTheStore(t *testing.T) {
	r := newDirectRig(t)
	r.direct.request.buffer = blockBytes // where nothing is mapped
	if err := r.writeFrame(100); !errors.Is(err, ErrFailed) || r.fuse.Err() == nil {
		t.Fatalf("got %v, and the store has %v", err, r.fuse.Err())
	}
}
