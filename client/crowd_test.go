package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

// Calls, requests and buffers are reused on both ends of a connection. So callers share
// one client, give up on calls at any moment, and keep results while others are made.
func TestCallersOfOneClientGetOnlyTheirOwnReplies(t *testing.T) {
	for name, secure := range map[string]bool{"plain": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := devtest.Start(t, dev.Config{Secure: secure})
			shared := newUser(t, cluster, cluster.AsNode())
			var callers sync.WaitGroup
			for i := range 16 {
				c := crowdMember{user: shared, Rand: rand.New(rand.NewPCG(uint64(i), 1)), versions: map[string]int{}}
				c.owner = fmt.Sprint("caller", i)
				callers.Go(func() {
					if err := c.run(200); err != nil || len(c.kept) == 0 {
						t.Errorf("%s, with %d records read: %v", c.owner, len(c.kept), err)
					}
				})
			}
			callers.Wait()
		})
	}
}

// A crowdMember is the only writer of its owner, so it knows every answer.
type crowdMember struct {
	user
	*rand.Rand
	versions map[string]int // by key
	kept     []keptMemory
}

type keptMemory struct {
	client.Memory
	version int
}

// The key gives a value's size: in its row, apart from it, or more than one read of a socket.
var crowdSizes = map[string]int{"a": 1, "b": 20, "c": 400, "d": 15_000}

func (c *crowdMember) value(key string, version int) []byte {
	return fmt.Appendf(nil, `"%s"`, strings.Repeat(fmt.Sprint(c.owner, key, version), crowdSizes[key]))
}

func (c *crowdMember) run(steps int) error {
	for step := 1; step <= steps; step++ {
		var err error
		switch key := string(rune('a' + c.IntN(len(crowdSizes)))); c.IntN(20) {
		case 0:
			if _, err = c.ClearOwner(c.ctx, c.owner); err == nil {
				clear(c.versions)
			}
		case 1, 2, 3, 4, 5:
			if _, err = c.Put(c.ctx, c.putRequest("notes/"+key, string(c.value(key, step)))); err == nil {
				c.versions[key] = step
			}
		default:
			err = c.read(key)
		}
		// A busy machine may shed a call, which must then have changed nothing.
		if err != nil && !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, client.ErrOverloaded) || c.ctx.Err() != nil {
			return fmt.Errorf("step %d: %w", step, errors.Join(err, c.ctx.Err()))
		}
	}
	for _, m := range c.kept {
		if m.Owner != c.owner || m.Namespace[0] != "notes" || !bytes.Equal(m.Value, c.value(m.Key, m.version)) {
			return fmt.Errorf("got %s/%s/%s with %.40s, want version %d of it", m.Owner, m.Namespace, m.Key, m.Value, m.version)
		}
	}
	return nil
}

func (c *crowdMember) read(key string) error {
	ctx := c.ctx
	if c.IntN(2) == 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Microsecond<<c.IntN(13))
		defer cancel()
	}
	var found []client.Memory
	var err error
	want := len(c.versions)
	if c.IntN(2) == 0 {
		var page client.ListResult
		page, err = c.List(ctx, client.ListRequest{Owner: c.owner})
		found = page.Memories
	} else {
		var one client.GetResult
		if one, err = c.Get(ctx, c.getRequest("notes/"+key)); one.Memory != nil {
			found = append(found, *one.Memory)
		}
		want = min(c.versions[key], 1)
	}
	if err == nil && len(found) != want {
		return fmt.Errorf("got %d records, want %d", len(found), want)
	}
	for _, m := range found {
		c.kept = append(c.kept, keptMemory{m, c.versions[m.Key]})
	}
	return err
}
