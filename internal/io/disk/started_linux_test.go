package disk

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// A started sync ends with its frame in the file, or with an error, whatever the kernel
// makes of it. Its owner polls only when it is signalled.
func TestAStartedSyncEnds(t *testing.T) {
	for name, c := range map[string]struct {
		obstruct func(*commitLog)
		want     error
	}{
		"as usual":             {func(*commitLog) {}, nil},
		"an unknown flag":      {func(l *commitLog) { l.direct.request.writeFlags |= 1 << 30 }, nil},
		"blocks that it lacks": {func(l *commitLog) { _ = os.Truncate(l.path(l.tail.start), blockBytes) }, nil},
		"a failure":            {func(l *commitLog) { l.direct.request.buffer = blockBytes }, ErrFailed},
	} {
		t.Run(name, func(t *testing.T) {
			s, err := Open(t.TempDir(), Options{})
			if err != nil {
				t.Fatal(err)
			}
			defer s.Close()
			commit := func(value []byte) {
				b := s.Batch()
				if b.Set([]byte("key"), value); b.Commit() != nil {
					t.Fatal(s.Err())
				}
			}
			commit([]byte("first"))
			if s.Sync() != nil || !s.log.direct.isOpen() {
				t.Skip("this file system takes no direct writes")
			}
			value := bytes.Repeat([]byte("x"), 2*blockBytes)
			commit(value)
			c.obstruct(&s.log)
			done := make(chan error, 1)
			s.StartSync(func(err error) { done <- err })
			for signal, _ := s.SyncSignal(); len(done) == 0; {
				if n, _ := unix.Read(signal, make([]byte, 8)); n > 0 {
					s.PollSync()
				}
			}
			if err := <-done; !errors.Is(err, c.want) {
				t.Fatalf("got %v, want %v", err, c.want)
			}
			if stored, _ := os.ReadFile(s.log.path(s.log.tail.start)); c.want == nil && !bytes.Contains(stored, value) {
				t.Fatal("the sync has ended, and the file lacks its frame")
			}
		})
	}
}
