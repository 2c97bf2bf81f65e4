// Package outlet writes text that can lapse to a reader that may be slow.
package outlet

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// partBytes is what Linux takes at once into a pipe that has room.
const partBytes = 4096

const pollMilliseconds = 100

// Write hands text to a pipe, a socket or a terminal in parts, and to anything else at once.
// When there is room for a part it calls check with the bytes sent so far, and stops at
// an error. So no text waits in this process after its check. A short line is never parted.
func Write(ctx context.Context, w io.Writer, text []byte, check func(sent int) error) (sent int, _ error) {
	file, _ := w.(*os.File)
	info, err := file.Stat()
	mayBlock := err == nil && !info.Mode().IsRegular()
	for sent < len(text) {
		part := text[sent:]
		if mayBlock {
			if err := awaitRoom(ctx, file); err != nil {
				return sent, err
			}
			part = part[:min(len(part), partBytes)]
			part = part[:cmp.Or(bytes.LastIndexByte(part, '\n')+1, len(part))]
		}
		if err := check(sent); err != nil {
			return sent, err
		}
		n, err := w.Write(part)
		if sent += n; err != nil {
			return sent, err
		}
	}
	return sent, nil
}

// awaitRoom also returns if the file has failed, which the write then tells.
func awaitRoom(ctx context.Context, file *os.File) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	for ready := false; !ready && err == nil; {
		err = raw.Control(func(fd uintptr) {
			n, failure := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, pollMilliseconds)
			ready = n != 0 && !errors.Is(failure, unix.EINTR)
		})
		if !ready {
			err = cmp.Or(err, ctx.Err())
		}
	}
	return err
}
