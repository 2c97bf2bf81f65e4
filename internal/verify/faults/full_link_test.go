//go:build faults

package faults_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
)

// A crowd is 48 clients that each make 14 calls a second, as each of 2,000 does to one node at the peak.
// That takes about 37 Mbit/s.
type crowd struct {
	served, failed atomic.Int64
	failure        atomic.Pointer[error]
}

const crowdsOwners = 50

func (c *cluster) startCrowd(memories *client.Client) *crowd {
	for owner := range crowdsOwners {
		_, err := memories.Batch(c.Context(), fmt.Sprint("owner", owner), puts(20, 400))
		c.must(err)
	}
	var calls sync.WaitGroup
	all, ctx := new(crowd), c.Context()
	for range 48 {
		memories := c.dial()
		calls.Go(func() {
			for tick := time.Tick(time.Second / 14); ctx.Err() == nil; <-tick {
				calls.Go(func() { all.call(ctx, memories) })
			}
		})
	}
	c.Cleanup(calls.Wait)
	return all
}

func (all *crowd) call(ctx context.Context, memories *client.Client) {
	var err error
	switch owner, kind := fmt.Sprint("owner", rand.IntN(crowdsOwners)), rand.IntN(10); {
	case kind < 6:
		_, err = memories.List(ctx, client.ListRequest{Owner: owner, Limit: 20})
	case kind < 9:
		_, err = memories.Get(ctx, client.GetRequest{Owner: owner, Key: "put0"})
	default:
		_, err = memories.Put(ctx, client.PutRequest{Owner: owner, Key: "put1", Value: noise(400), Lifetime: forever})
	}
	if err == nil {
		all.served.Add(1)
	} else {
		all.failure.Store(&err)
		all.failed.Add(1)
	}
}

// The answers are counted once the queues stand.
func TestAClusterGoesOnServingPastItsLinksCapacity(t *testing.T) {
	const carried, settles, counted = 500, 12 * time.Second, 12
	c := newCluster(t)
	all := c.startCrowd(c.start(dev.Config{Shards: 1}))
	c.shareLinks("28mbit")
	time.Sleep(settles)
	all.served.Store(0)
	time.Sleep(counted * time.Second)
	rate := all.served.Load() / counted
	if t.Log(rate, "calls a second were served"); rate < carried*2/5 {
		t.Errorf("links that carry %d calls a second serve far fewer", carried)
	}
}

// shareLinks gives each node's port one queue for both ways. It lies beyond the sender's own device, so TCP learns of it only by delay and loss.
func (c *cluster) shareLinks(rate string) {
	c.run("sh", "-ec", `ip link add links up mtu 65536 type ifb
		tc qdisc add dev links root handle 1: htb
		tc qdisc add dev lo ingress
		tc filter add dev lo parent ffff: protocol ip u32 match u32 0 0 action mirred egress redirect dev links`)
	c.Cleanup(func() { c.run("tc", "qdisc", "del", "dev", "lo", "ingress") })
	for _, node := range c.Nodes {
		_, port, _ := net.SplitHostPort(node.Address)
		id := fmt.Sprint("1:", node.ID)
		c.run("tc", "class", "add", "dev", "links", "parent", "1:", "classid", id, "htb", "burst", "100k", "cburst", "100k", "quantum", "60000", "rate", rate)
		c.run("tc", "qdisc", "add", "dev", "links", "parent", id, "pfifo", "limit", "150")
		for _, end := range []string{"sport", "dport"} {
			c.run("tc", "filter", "add", "dev", "links", "parent", "1:", "protocol", "ip", "u32", "match", "ip", end, port, "0xffff", "flowid", id)
		}
	}
}
