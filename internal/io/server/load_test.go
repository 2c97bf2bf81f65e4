package server_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/wire"
)

// A rig is a real cluster under load. Every answer is checked as it comes, and
// every key again when the test ends.
type rig struct {
	*dev.Cluster
	t       *testing.T
	client  *client.Client
	writers [16]writer // several for each shard, as a rule
	refused atomic.Pointer[error]
	stop    func()
}

// A writer is the only one to use its owner, so it knows what each key may hold.
type writer struct {
	owner string
	// possible is a key's last acknowledged value, and those tried since whose
	// outcome is unknown. The empty string is no record.
	possible map[string][]string
	acked    atomic.Int64
}

func newRig(t *testing.T, nodeArgs ...string) *rig {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{NodeArgs: func(wire.NodeID) []string { return append(nodeArgs, "--digest-every=1s") }})
	r := &rig{Cluster: cluster, t: t, client: devtest.Dial(t, cluster, client.Options{})}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	r.stop = func() { cancel(); running.Wait() }
	for i := range r.writers {
		w := &r.writers[i]
		w.owner, w.possible = fmt.Sprint("user-", i), map[string][]string{}
		running.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				if err := r.turn(w, n); err != nil {
					r.refused.CompareAndSwap(nil, &err)
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	t.Cleanup(func() {
		if r.stop(); !t.Failed() {
			r.checkEveryKey()
		}
	})
	r.progress()
	return r
}

// turn writes a new key, or overwrites or erases an old one, and then reads one.
func (r *rig) turn(w *writer, n int) (err error) {
	ctx := context.Background()
	key, value := fmt.Sprint(n), fmt.Sprintf(`"%d %s"`, n, strings.Repeat("x", 400))
	if n%3 == 2 {
		key = fmt.Sprint(rand.IntN(n))
	}
	if len(w.possible[key]) > 1 {
		return nil // a write in doubt could still land after the next one
	}
	if n%12 == 11 {
		value = ""
		_, err = r.client.EraseKey(ctx, client.EraseKeyRequest{Owner: w.owner, Key: key})
	} else {
		_, err = r.client.Put(ctx, client.PutRequest{Owner: w.owner, Key: key, Value: []byte(value), Lifetime: client.Lifetime{UntilErased: true}})
	}
	switch {
	case err == nil:
		w.possible[key] = []string{value}
		w.acked.Add(1)
	case errors.Is(err, client.ErrOutcomeUnknown):
		w.possible[key] = append(w.mayHold(key), value)
	}
	return errors.Join(err, r.check(w, fmt.Sprint(rand.IntN(n+1))))
}

func (w *writer) mayHold(key string) []string {
	if values := w.possible[key]; values != nil {
		return values
	}
	return []string{""}
}

// check fails the test at a wrong answer, and returns an error if there is none at all.
func (r *rig) check(w *writer, key string) error {
	got, err := r.client.Get(context.Background(), client.GetRequest{Owner: w.owner, Key: key})
	if err != nil {
		return err
	}
	value := ""
	if got.Memory != nil {
		value = string(got.Memory.Value)
		if time.Until(got.Memory.UpdatedAt) > time.Minute {
			r.t.Errorf("%s, key %s: written in the future, at %v", w.owner, key, got.Memory.UpdatedAt)
		}
	}
	if !slices.Contains(w.mayHold(key), value) {
		r.t.Errorf("%s, key %s: got %.12q, want one of %.12q", w.owner, key, value, w.mayHold(key))
	}
	return nil
}

func (r *rig) checkEveryKey() {
	for i := range r.writers {
		w := &r.writers[i]
		for key := range w.possible {
			devtest.Eventually(r.t, func() error { return r.check(w, key) })
		}
	}
}

// progress waits until every owner has had some more writes acknowledged.
func (r *rig) progress() {
	r.t.Helper()
	var before [len(r.writers)]int64
	for i := range r.writers {
		before[i] = r.writers[i].acked.Load()
	}
	devtest.Eventually(r.t, func() error {
		for i := range r.writers {
			if r.writers[i].acked.Load() < before[i]+15 {
				return fmt.Errorf("%s is not served", r.writers[i].owner)
			}
		}
		return nil
	})
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// restart starts whatever is down, and waits until all is well.
func (r *rig) restart() {
	r.t.Helper()
	r.must(r.Start(devtest.Context(r.t)))
	r.progress()
}

// await waits until the node has replicas, and all of them are as wanted.
func (r *rig) await(p *dev.Process, what string, wanted func(wire.GroupState) bool) {
	r.t.Helper()
	devtest.Eventually(r.t, func() error {
		r.must(p.Err())
		state, err := p.State(r.t.Context())
		if err == nil && (len(state.Groups) == 0 || slices.ContainsFunc(state.Groups, func(g wire.GroupState) bool { return !wanted(g) })) {
			err = fmt.Errorf("%s is not %s: %+v", p.Name, what, state.Groups)
		}
		return err
	})
}

// proveWhole shows that a restarted node's copy is right and can be relied on:
// its state hashes match its peers', and the cluster goes on without another node.
func (r *rig) proveWhole(p *dev.Process) {
	r.t.Helper()
	r.await(p, "equal to its peers", func(g wire.GroupState) bool { return g.Digests > 0 })
	r.Nodes[int(p.ID)%len(r.Nodes)].Kill()
	r.progress()
}

// awaitFailure waits for the node to stop by itself, with the given words.
func (r *rig) awaitFailure(p *dev.Process, words ...string) {
	r.t.Helper()
	select {
	case <-p.Exited():
	case <-time.After(devtest.Patience):
		r.t.Fatalf("%s is still running", p.Name)
	}
	expect(r.t, p.Output(), p.Err(), false, words...)
}

// lethe runs a command, which must end as expected and say the given words.
func (r *rig) lethe(args string, succeeds bool, words ...string) {
	r.t.Helper()
	output, err := exec.CommandContext(devtest.Context(r.t), devtest.Binary(r.t), strings.Fields(args)...).CombinedOutput()
	expect(r.t, string(output), err, succeeds, words...)
}

func expect(t *testing.T, output string, err error, succeeds bool, words ...string) {
	t.Helper()
	missing := slices.ContainsFunc(words, func(w string) bool { return !strings.Contains(output, w) })
	if (err == nil) != succeeds || missing || strings.Contains(output, "goroutine ") {
		t.Fatalf("want success: %v, and the words %q; got %v and:\n%s", succeeds, words, err, output)
	}
}
