package client_test

import (
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

type countingWriter struct {
	io.Writer
	bytes *atomic.Int64
}

func (w countingWriter) Write(b []byte) (int, error) {
	w.bytes.Add(int64(len(b)))
	return w.Writer.Write(b)
}

// countReplies returns another address for a node, and counts what comes back through it.
func countReplies(t *testing.T, address string, bytes *atomic.Int64) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			if node, err := net.Dial("tcp", address); err == nil {
				go func() { _, _ = io.Copy(node, caller); node.Close() }()
				go func() { _, _ = io.Copy(countingWriter{caller, bytes}, node); caller.Close() }()
			}
		}
	}()
	return listener.Addr().String()
}

// A fleet that starts at once takes all its maps from a few seeds.
func TestADialFetchesLessThanOnePlainMap(t *testing.T) {
	t.Parallel()
	const shards, plainBytesPerShard = 400, 80
	cluster := devtest.Start(t, dev.Config{Shards: shards})
	var bytes atomic.Int64
	var seeds []string
	for _, address := range cluster.Addresses() {
		seeds = append(seeds, countReplies(t, address, &bytes))
	}
	c, err := client.Dial(devtest.Context(t), client.Options{Nodes: seeds})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	got := bytes.Load()
	if t.Logf("%d bytes", got); got > shards*plainBytesPerShard || len(c.Members()) != len(seeds) {
		t.Errorf("it took %d bytes to learn of %d shards on %d nodes", got, shards, len(c.Members()))
	}
}
