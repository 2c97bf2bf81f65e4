package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

// Each counter is raised by conditional puts, so a retry that applied twice, a
// lost write and a stale read would each be refused or seen.
func TestCallsOutliveEachNodeInTurn(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{})
	u := newUser(t, cluster, client.Options{})
	var counters errgroup.Group
	var counts [12]atomic.Int64
	var stop atomic.Bool
	for i := range counts {
		counters.Go(func() error {
			defer stop.Store(true)
			return count(u, fmt.Sprint("counter ", i), &counts[i], &stop)
		})
	}
	allAdvance := func() {
		for i := range counts {
			for from := counts[i].Load(); counts[i].Load() < from+2 && !stop.Load(); {
				time.Sleep(time.Millisecond)
			}
		}
	}

	allAdvance()
	killed, paused, stopped := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	for _, step := range []func() error{
		func() error { killed.Kill(); return nil },
		func() error { return cluster.Start(u.ctx) },
		paused.Pause,
		func() error { return errors.Join(paused.Resume(), cluster.Ready(u.ctx)) },
		stopped.Stop,
	} {
		if err := step(); err != nil {
			t.Error(err)
		}
		allAdvance()
	}
	stop.Store(true)
	same(t, counters.Wait(), nil)
}

func count(u user, owner string, n *atomic.Int64, stop *atomic.Bool) error {
	u.owner = owner
	for revision := uint64(0); !stop.Load(); n.Add(1) {
		put := u.putRequest("n", strconv.FormatInt(n.Load(), 10))
		put.IfRevision = &revision
		written, err := u.Put(u.ctx, put)
		if err != nil {
			return err
		}
		read, err := u.Get(u.ctx, u.getRequest("n"))
		if err != nil {
			return err
		}
		if read.Memory == nil || read.Memory.Revision != written.Revision {
			return fmt.Errorf("wrote revision %d, then read %+v", written.Revision, read.Memory)
		}
		revision = written.Revision
	}
	return nil
}

func TestAWriteToSilentNodesIsInDoubtUntilRepeated(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{Lease: time.Hour})
	u := newUser(t, cluster, client.Options{})
	before := u.put("k", "1")
	each := func(do func(*dev.Process) error) {
		for _, node := range cluster.Nodes {
			same(t, do(node), nil)
		}
	}

	each((*dev.Process).Pause)
	brief, cancel := context.WithTimeout(u.ctx, time.Second)
	defer cancel()
	_, err := u.Put(brief, u.putRequest("k", "2"), client.IdempotencyKey("once"))
	each((*dev.Process).Resume)
	refused(t, client.ErrOutcomeUnknown, err)
	same(t, errors.Is(err, context.DeadlineExceeded), true)

	same(t, must(u.Put(u.ctx, u.putRequest("k", "2"), client.IdempotencyKey("once")))(t).Revision, before.Revision+1)
	same(t, u.get("k").Revision, before.Revision+1)
}

// No one reads an idle connection, so the client has yet to hear of its end.
func TestANodeThatHasRestartedAnswersTheFirstQuestion(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{Nodes: 1, Lease: time.Hour})
	u, address := newUser(t, cluster, client.Options{}), cluster.Addresses()[0]
	for range 3 {
		same(t, must(u.Node(u.ctx, address))(t).Node, 1)
		cluster.Nodes[0].Kill()
		same(t, cluster.Start(u.ctx), nil)
	}
	same(t, must(u.Node(u.ctx, address))(t).Node, 1)
}

func TestDial(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{Nodes: 1, Gateways: 1})
	ctx, address := devtest.Context(t), cluster.Addresses()[0]
	c := must(client.Dial(ctx, client.Options{Endpoint: cluster.Endpoint() + "/"}))(t)
	defer c.Close()
	same(t, c.Members()[0].Address, address)
	same(t, c.ClusterID(), devtest.Dial(t, cluster, client.Options{}).ClusterID())
	same(t, must(c.Node(ctx, address))(t).Node, 1)
	same(t, must(client.Options{}.Node(ctx, address))(t).Node, 1)

	for _, options := range []client.Options{
		{}, {Nodes: []string{"no port"}}, {Endpoint: "no URL"}, {Nodes: []string{address}, Endpoint: cluster.Endpoint()},
	} {
		refused(t, client.ErrInvalidRequest, errOf(client.Dial(ctx, options)))
	}
	notAGateway := httptest.NewServer(http.NotFoundHandler())
	defer notAGateway.Close()
	refused(t, client.ErrUnavailable, errOf(client.Dial(ctx, client.Options{Endpoint: notAGateway.URL})))
	notANode := client.Options{Nodes: []string{notAGateway.Listener.Addr().String()}, Timeout: 300 * time.Millisecond}
	refused(t, client.ErrUnavailable, errOf(client.Dial(ctx, notANode)))
}

// The erase has to wait out another reader's long validity, and each other's. On a starved machine a reply
// may lapse all the same, and must then say so. The node's own test leaves no such way out.
func TestBatchReturnsWhatItErases(t *testing.T) {
	t.Parallel()
	u := newUser(t, devtest.Start(t, dev.Config{}), client.Options{Timeout: time.Minute})
	devtest.Eventually(t, func() error { return u.takeSixAtOnce(t) })
}

func (u user) takeSixAtOnce(t *testing.T) error {
	var takers sync.WaitGroup
	for i := range 6 {
		key := strconv.Itoa(i)
		_, err := u.Put(u.ctx, client.PutRequest{Owner: "queue", Key: key, Value: []byte(key), Lifetime: client.Lifetime{UntilErased: true}})
		same(t, err, nil)
	}
	_, err := u.List(u.ctx, client.ListRequest{Owner: "queue"}, client.ValidFor(client.MaxValidity))
	same(t, err, nil)
	errs := make([]error, 6)
	for i := range errs {
		takers.Go(func() {
			key := strconv.Itoa(i)
			taken, err := u.Batch(u.ctx, "queue", []client.Operation{
				client.GetRequest{Owner: "queue", Key: key}, client.EraseKeyRequest{Owner: "queue", Key: key},
			})
			switch errs[i] = err; {
			case err == nil && taken.Results[0].Get.Memory == nil:
				t.Errorf("record %s was erased but not returned", key)
			case err != nil && (!errors.Is(err, client.ErrOutcomeUnknown) || !strings.Contains(err.Error(), "not_repeatable")):
				t.Error(err)
			}
		})
	}
	takers.Wait()
	return errors.Join(errs...)
}

// An awaited context tells when its call has been admitted, and waits for an answer.
type awaited struct {
	context.Context
	tell func()
}

func (c awaited) Done() <-chan struct{} {
	c.tell()
	return c.Context.Done()
}

func TestCallsBeyondTheLimitAreRefusedUnsent(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{Nodes: 1})
	u := newUser(t, cluster, client.Options{Timeout: time.Minute})
	same(t, cluster.Nodes[0].Pause(), nil)
	const limit, beyond = 12 << 10, 10
	ended, waiting := make(chan error), make(chan struct{}, limit+beyond)
	for range limit + beyond {
		go func() {
			ctx := awaited{u.ctx, sync.OnceFunc(func() { waiting <- struct{}{} })}
			_, err := u.Get(ctx, client.GetRequest{Owner: "ana", Key: "k", WithEmbedding: true}) // which joins no other
			ended <- err
		}()
	}
	for range beyond {
		same(t, client.CodeOf(<-ended), client.ErrOverloaded)
	}
	for range limit { // a call that began only after the pause could find a standing queue, and be refused for that
		select {
		case <-waiting:
		case err := <-ended:
			t.Fatalf("a call within the limit ended with %v", err)
		}
	}
	same(t, len(waiting), 0)
	same(t, cluster.Nodes[0].Resume(), nil)
	for range limit {
		same(t, <-ended, nil)
	}
}
