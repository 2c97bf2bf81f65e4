package toolbox

import (
	"context"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/arrival"
)

func TestACallThatWaitedOnStandardInputKeepsItsAge(t *testing.T) {
	stdin, host, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer stdin.Close()
	var now, readings atomic.Int64
	input := arrival.NewFile(stdin, func() time.Duration {
		readings.Add(1)
		return time.Duration(now.Load())
	})
	arrived := make(chan time.Duration)
	tools := &Toolbox{Owner: "ana", DefaultLifetime: api.Lifetime{KeepUntilErased: true}}
	tools.Store = func(ctx context.Context, _ string, _ any, prepare func([]byte) error) error {
		request, ok := arrival.From(ctx)
		if !ok {
			t.Error("a call has no time")
		}
		arrived <- request.Start()
		return prepare([]byte(`{}`))
	}
	save := func(id int) {
		fmt.Fprintf(host, `{"jsonrpc": "2.0", "id": %d, "method": "tools/call", "params": {"name": "save_memory", "arguments": {"text": "tea"}}}`+"\n", id)
	}

	fmt.Fprintln(host, `{"jsonrpc": "2.0", "id": 1, "method": "initialize", "params": {"protocolVersion": "2025-06-18"}}`)
	fmt.Fprintln(host, `{"jsonrpc": "2.0", "method": "notifications/initialized"}`)
	save(2)
	save(3)
	now.Store(int64(time.Hour)) // the pause
	replies, stdout := io.Pipe()
	go func() { _, _ = io.Copy(io.Discard, replies) }()
	served := make(chan error)
	go func() { served <- tools.ServeStream(t.Context(), input, stdout) }()
	for range 2 {
		if at := <-arrived; at != 0 {
			t.Errorf("a call that waited for an hour counts from %s", at)
		}
	}

	for seen := readings.Load(); readings.Load() < seen+2; {
		time.Sleep(10 * time.Millisecond)
	}
	save(4)
	if at := <-arrived; at != time.Hour {
		t.Errorf("a call that came after the pause counts from %s", at)
	}
	host.Close()
	if err := <-served; err != nil {
		t.Errorf("the end of the input gave %v", err)
	}
}
