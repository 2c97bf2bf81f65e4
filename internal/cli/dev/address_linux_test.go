package dev

import (
	"context"
	"net"
	"os/exec"
	"sync"
	"testing"
)

func TestAReservedPortIsFreeWhileOtherProcessesStart(t *testing.T) {
	var forks sync.WaitGroup
	defer forks.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for range 4 {
		forks.Go(func() {
			for ctx.Err() == nil {
				_ = exec.Command("true").Run()
			}
		})
	}
	for range 1000 {
		var r reservations
		address, err := r.any("127.0.0.2") // where no other test looks for ports
		if err != nil {
			t.Fatal(err)
		}
		listener, err := net.Listen("tcp", address)
		if r.release(); err != nil {
			t.Fatal(err)
		}
		listener.Close()
	}
}
