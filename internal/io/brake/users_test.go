package brake_test

import (
	"net"
	"testing"

	"github.com/lanternway/lethe/internal/io/brake"
	"github.com/lanternway/lethe/internal/io/disk"
	"github.com/lanternway/lethe/internal/io/transport"
)

func TestPastTheLimitOnlySmallMailIsTakenAtOnce(t *testing.T) {
	for name, frame := range map[string]struct {
		bytes       int
		call, waits bool
	}{"a call": {100, true, true}, "an append": {100_000, false, true}, "a heartbeat": {100, false, false}} {
		t.Run(name, func(t *testing.T) {
			collected, waited := brake.Overfill(t), make(chan bool, 1)
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer transport.Serve(listener, func([]byte, func([]byte)) { waited <- collected() }).Close()
			pool := transport.NewPool()
			defer pool.Close()
			if address, data := listener.Addr().String(), make([]byte, frame.bytes); frame.call {
				pool.Call(address, data, func([]byte, error) {})
			} else {
				pool.Send(address, data)
			}
			if got := <-waited; got != frame.waits {
				t.Errorf("it waited for the collector: %v", got)
			}
		})
	}
}

func TestPastTheLimitOnlySmallCommitsAreMadeAtOnce(t *testing.T) {
	collected := brake.Overfill(t)
	store, err := disk.Open(t.TempDir(), disk.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	for _, commit := range []struct {
		bytes int
		waits bool
	}{{100, false}, {100_000, true}} {
		b := store.Batch()
		b.Set([]byte("key"), make([]byte, commit.bytes))
		if err := b.Commit(); err != nil || collected() != commit.waits {
			t.Errorf("%d bytes waited for the collector: %v (%v)", commit.bytes, collected(), err)
		}
	}
}
