package disk

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A sync that lengthens a file must also write where its blocks lie. So a short
	// frame that lengthens the tail puts zeros behind itself, for the next to write over.
	// It does not while long frames come, since the next of those would use them all up.
	shortFrameBytes = 64 << 10
	maxZerosAhead   = 512 << 10

	blockBytes = 4 << 10
)

// A tail is the file of the commit log that is being written. It is frames, and then zeros.
type tail struct {
	fuse   *fuse
	file   vfs.File
	start  position
	framed int64 // bytes
	size   int64
	ahead  int64 // the zeros that it writes at a time
	calmAt int64 // it writes none until the frames reach this far

	direct *directWriter // or nil
	block  []byte        // the frames' bytes since the last multiple of blockBytes
}

// write returns once the frame is durable, or the store has failed.
func (t *tail) write(frame []byte) error {
	if !t.takesDirectly(len(frame)) {
		return t.writeThrough(frame)
	}
	t.submit(frame)
	return t.finish(frame)
}

func (t *tail) takesDirectly(size int) bool {
	return t.framed+int64(size) <= t.size && t.direct.isOpen()
}

// submit begins a direct write, and does not wait. Finish must follow, whatever it reports.
func (t *tail) submit(frame []byte) (underWay bool) {
	return t.direct.start(t.framed-int64(len(t.block)), t.block, frame)
}

func (t *tail) finish(frame []byte) error {
	t.direct.hasEnded(true)
	taken, err := t.direct.outcome()
	if !taken {
		return t.writeThrough(frame)
	}
	t.framed += int64(len(frame))
	t.keepBlock(frame)
	t.fuse.blow(err)
	return t.fuse.Err()
}

// writeThrough waits on a thread. It too keeps out of the kernel's cache if it can, which
// spares a copy, and leaves the memory to tables.
func (t *tail) writeThrough(frame []byte) error {
	at, block, short := t.framed, t.block, len(frame) <= shortFrameBytes
	t.framed += int64(len(frame))
	defer t.keepBlock(frame)
	var zeros int64
	if !short {
		t.calmAt = t.framed + min(t.ahead, shortFrameBytes)
	}
	if t.framed > t.size && t.framed > t.calmAt {
		zeros = wholeBlocks(t.framed+t.ahead) - t.framed
	}
	t.size = max(t.size, t.framed+zeros)
	return t.fuse.await(func() error {
		taken, err := t.direct.write(at-int64(len(block)), block, frame, zeros)
		if !taken {
			_, err = t.file.WriteAt(append(frame, make([]byte, zeros)...), at)
		}
		if err = cmp.Or(err, t.file.SyncData()); err == nil && short {
			t.direct.dropCached()
		}
		return err
	})
}

func (t *tail) keepBlock(frame []byte) {
	if kept := int(t.framed % blockBytes); kept <= len(frame) {
		t.block = append(t.block[:0], frame[len(frame)-kept:]...)
	} else {
		t.block = append(t.block, frame...)
	}
}

func (t *tail) close() error { return cmp.Or(t.direct.closeFile(), t.file.Close()) }

func wholeBlocks(bytes int64) int64 { return (bytes + blockBytes - 1) &^ (blockBytes - 1) }
