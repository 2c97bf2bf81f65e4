//go:build faults

package faults_test

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/verify/standin"
)

// Each of 48 processes makes 14 calls a second to the one leader, as each of 2,000 does at the peak.
// That takes about 37 Mbit/s, or 160 where a packet costs as much as 7,500 bytes, as in a tunnel.

func TestNoCallFailsOnLinksThatAreShortOfPackets(t *testing.T) {
	if s := overfillLinks(t, "rate", "125mbit", "overhead", "7500"); s.Failed > 0 || s.ReadP50 > 1000 {
		t.Errorf("%d calls failed, and the median read took %.0f ms: %s", s.Failed, s.ReadP50, s.Failure)
	}
}

// overfillLinks returns the calls of 20 s in which each node's link has that htb class.
func overfillLinks(t *testing.T, class ...string) standin.Stretch {
	c := newCluster(t)
	c.start(dev.Config{Shards: 1})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.must(err)
	cfg := standin.Config{
		Nodes: c.Addresses(), Population: standin.Population{Seed: 1, Owners: 200, ValueBytes: 400},
		Crews: 1, Processes: 48, Rate: 67, Acts: []string{"faults"}, Hold: 4 * time.Second, FaultFile: filepath.Join(t.TempDir(), "fault"),
	}
	crew := exec.CommandContext(t.Context(), devtest.Binary(t), "standin", "crew", "--director", listener.Addr().String())
	c.must(crew.Start())
	t.Cleanup(func() { _ = crew.Wait() }) // the director hears of its failures
	var report *standin.Report
	ended := make(chan error, 1)
	go func() {
		r, err := standin.Direct(t.Context(), cfg, standin.Access{}, listener, io.Discard)
		report = r
		ended <- err
	}()

	devtest.Eventually(t, func() error { _, err := os.Stat(cfg.FaultFile); return err })
	c.must(os.WriteFile(cfg.FaultFile, []byte("full"), 0o600))
	c.shareLinks(class)
	time.Sleep(20 * time.Second)
	c.run("tc", "qdisc", "del", "dev", "lo", "ingress")
	c.must(os.Remove(cfg.FaultFile))
	c.must(<-ended)
	c.must(report.Err())

	i := slices.IndexFunc(report.Stretches, func(s standin.Stretch) bool { return s.Fault == "full" && s.Reads > 10_000 })
	if i < 0 {
		t.Fatalf("too few calls were made: %+v", report.Stretches)
	}
	t.Logf("%+v", report.Stretches[i])
	return report.Stretches[i]
}

// shareLinks gives each node's port one queue for both ways. It lies beyond the sender's own device, so TCP learns of it only by delay and loss.
func (c *cluster) shareLinks(class []string) {
	c.run("sh", "-ec", `ip link add links up mtu 65536 type ifb
		tc qdisc add dev links root handle 1: htb
		tc qdisc add dev lo ingress
		tc filter add dev lo parent ffff: protocol ip u32 match u32 0 0 action mirred egress redirect dev links`)
	for _, node := range c.Nodes {
		_, port, _ := net.SplitHostPort(node.Address)
		id := fmt.Sprint("1:", node.ID)
		c.run(append([]string{"tc", "class", "add", "dev", "links", "parent", "1:", "classid", id, "htb", "burst", "100k", "cburst", "100k", "quantum", "60000"}, class...)...)
		c.run("tc", "qdisc", "add", "dev", "links", "parent", id, "pfifo", "limit", "150")
		for _, end := range []string{"sport", "dport"} {
			c.run("tc", "filter", "add", "dev", "links", "parent", "1:", "protocol", "ip", "u32", "match", "ip", end, port, "0xffff", "flowid", id)
		}
	}
}
