//go:build faults

package faults_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/verify/openbug"
)

// The client and both followers are upgraded. A put waits in the log while the followers' disks hang.
func TestAReadSettlesAWriteUnderALeaderOfVersion3(t *testing.T) {
	if openbug.Reproduces(t, "has appeared after a read had missed it") {
		return
	}
	c := newCluster(t)
	hangs := []func() func(){c.hangingDisk(2), c.hangingDisk(3)}
	cl := c.start(dev.Config{Binary: filepath.Join(os.Getenv("work"), "old-3"), Shards: 1, Lease: time.Minute})
	for _, node := range c.Nodes[1:] {
		node.Argv[0] = devtest.Binary(t)
		if err := errors.Join(node.Stop(), node.Start(), c.Ready(devtest.Context(t))); err != nil {
			t.Fatal(err)
		}
	}
	for round := range 10 { // on a busy machine the put may be late for the log, or the leader change
		devtest.Eventually(t, func() error {
			status, err := cl.Status(t.Context())
			if err == nil && status.Shards[0].Leader != 1 {
				return errors.New("node 1 does not lead")
			}
			return err
		})
		key := fmt.Sprint(round)
		finds := func(ctx context.Context) (bool, error) {
			got, err := cl.Get(ctx, client.GetRequest{Owner: "ana", Key: key})
			return got.Memory != nil, err
		}
		resumes := []func(){hangs[0](), hangs[1]()}
		notAfter, saved := time.Now().Add(2*time.Second), make(chan struct{})
		go func() {
			defer close(saved)
			put := client.PutRequest{Owner: "ana", Key: key, Value: []byte(`{}`), Lifetime: client.Lifetime{TTL: time.Hour}}
			_, _ = cl.Put(t.Context(), put, client.NotAfter(notAfter)) // the reads tell its outcome
		}()
		time.Sleep(time.Until(notAfter.Add(300 * time.Millisecond)))
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second) // an upgraded leader waits for the put
		found, err := finds(ctx)
		cancel()
		for _, resume := range resumes {
			resume()
		}
		if <-saved; err == nil && !found {
			if found, _ = finds(devtest.Context(t)); found {
				t.Fatal("the put has appeared after a read had missed it")
			}
		}
	}
}
