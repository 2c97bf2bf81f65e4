package arrival

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A File dates what is read from a pipe or a terminal, such as standard input.
type File struct {
	file    *os.File
	clock   Clock
	emptyAt time.Duration
}

// NewFile counts what the file holds already as having come now.
func NewFile(file *os.File, clock Clock) *File { return &File{file, clock, clock()} }

// Arrived returns a time before which the bytes of the latest Read were not here.
func (f *File) Arrived() time.Duration { return f.emptyAt }

func (f *File) Read(buffer []byte) (int, error) {
	for wait := time.Duration(0); ; wait = lookEvery {
		now := f.clock()
		// On macOS, poll does not work on a terminal.
		var readable unix.FdSet
		fd := int(f.file.Fd())
		readable.Set(fd)
		switch ready, err := unix.Select(fd+1, &readable, nil, nil, new(unix.NsecToTimeval(wait.Nanoseconds()))); {
		case errors.Is(err, unix.EINTR):
		case err != nil:
			return 0, os.NewSyscallError("select", err)
		case ready > 0:
			return f.file.Read(buffer)
		default:
			f.emptyAt = now
		}
	}
}
