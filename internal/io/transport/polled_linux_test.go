package transport

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lanternway/lethe/internal/io/loop"
)

func TestAReadThatFindsNothingEndsWhateverTheEventsSaid(t *testing.T) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(pair[0])
	defer unix.Close(pair[1])
	p := &polledPort{fd: pair[0]}
	p.note(loop.Readable | loop.Ended)
	if _, err := p.read(make([]byte, 8), false); !errors.Is(err, errWouldWait) {
		t.Errorf("the read got %v", err)
	}
}
