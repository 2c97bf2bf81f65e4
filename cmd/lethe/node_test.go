package main

import (
	"net"
	"os/exec"
	"syscall"
	"testing"

	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

func TestANodeThatWaitsForItsFirstJoinStopsAsPlanned(t *testing.T) {
	t.Parallel()
	listen := func() net.Listener {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { l.Close() })
		return l
	}
	silent := listen()
	node := exec.CommandContext(t.Context(), devtest.Binary(t), "node", "--join", silent.Addr().String(),
		"--listen=127.0.0.1:0", "--advertise", listen().Addr().String(), "--dir", t.TempDir(), "--witness-dir", t.TempDir())
	if err := node.Start(); err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	go func() {
		ended <- node.Wait()
		silent.Close()
	}()
	asking, err := silent.Accept()
	if err != nil {
		t.Fatalf("it has ended without asking: %v", <-ended)
	}
	defer asking.Close()
	if err := node.Process.Signal(syscall.SIGTERM); err != nil {
		t.Fatal(err)
	}
	if err := <-ended; err != nil {
		t.Errorf("SIGTERM has ended it with %v", err)
	}
}
