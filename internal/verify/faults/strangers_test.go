//go:build faults

package faults_test

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/io/certs"
	"github.com/lanternway/lethe/internal/wire"
)

// hold opens connections without a key, sends the same bytes on each, and leaves them open.
// To turn any of them away is right.
func (c *cluster) hold(count int, dial func() (net.Conn, error), data []byte) {
	const atOnce = 8
	var callers sync.WaitGroup
	for range atOnce {
		callers.Go(func() {
			for range count / atOnce {
				if conn, err := dial(); err == nil {
					c.Cleanup(func() { conn.Close() })
					_ = conn.SetWriteDeadline(time.Now().Add(time.Second))
					_, _ = conn.Write(data)
				}
			}
		})
	}
	callers.Wait()
}

func plainly(address string) func() (net.Conn, error) {
	return func() (net.Conn, error) { return net.DialTimeout("tcp", address, time.Second) }
}

func (c *cluster) securely(node string) func() (net.Conn, error) {
	trust, err := certs.Load(c.Certs("ca.crt"))
	if err != nil {
		c.Fatal(err)
	}
	return func() (net.Conn, error) {
		return tls.DialWithDialer(&net.Dialer{Timeout: 5 * time.Second}, "tcp", node, trust.ToNodes())
	}
}

// peakMB is the most memory that a running process has had.
func (c *cluster) peakMB(p *dev.Process) int {
	c.Helper()
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.Pid()))
	_, line, _ := bytes.Cut(status, []byte("VmHWM:"))
	var kb int
	if _, err := fmt.Sscan(string(line), &kb); err != nil {
		c.Fatalf("%s does not run: %v", p.Name, p.Err())
	}
	return kb >> 10
}

// staysWithin gives a process time to take in each of a few waves.
func (c *cluster) staysWithin(p *dev.Process, mb int, wave func()) {
	c.Helper()
	for range 3 {
		wave()
		time.Sleep(5 * time.Second)
		if peak := c.peakMB(p); peak > mb {
			c.Fatalf("%s is past its --memory-mb of %d, at %d MB", p.Name, mb, peak)
		}
	}
}

func TestShortHeaderLinesTakeNoGatewayPastItsMemory(t *testing.T) {
	const memoryMB = 256
	c := newCluster(t)
	c.start(dev.Config{Nodes: 1, Gateways: 1, GatewayArgs: []string{fmt.Sprint("--memory-mb=", memoryMB)}})
	head := []byte("GET /healthz HTTP/1.1\r\nHost: localhost\r\n")
	for i := int64(0); len(head) < 60<<10; i++ {
		head = append(strconv.AppendInt(head, i, 36), ":\n"...)
	}
	gateway := c.Gateways[0]
	c.staysWithin(gateway, memoryMB, func() { c.hold(600, plainly(gateway.Address), head) })
}

func TestHalfSentFramesTakeNoNodePastItsMemory(t *testing.T) {
	const memoryMB, frameBytes = 128, 64 << 10
	c := newCluster(t)
	c.Cluster = devtest.Start(t, dev.Config{Nodes: 1, Secure: true, NodeArgs: func(wire.NodeID) []string { return []string{fmt.Sprint("--memory-mb=", memoryMB)} }})
	frame := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, frameBytes), 1)
	frame = append(frame, bytes.Repeat([]byte{1}, frameBytes)...)
	frames, node := bytes.Repeat(frame, 4), c.Nodes[0]
	c.staysWithin(node, memoryMB, func() { c.hold(1950, c.securely(node.Address), frames[:len(frames)-1]) })
}

// Each crowd is more than the process takes, and each of its connections holds all that it may.
func TestNoCrowdOfStalledCallersTakesAProcessPastItsMemory(t *testing.T) {
	const memoryMB = 256
	flag := []string{fmt.Sprint("--memory-mb=", memoryMB)}
	frame := func(size int) []byte {
		return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(size)), 1), bytes.Repeat([]byte{1}, size)...)
	}
	const post = "POST /v1/memories/get HTTP/1.1\r\nHost: localhost\r\n"
	lines := func(size int) (head string) {
		for i := int64(0); len(head) < size; i++ {
			head += strconv.FormatInt(i, 36) + ":\n"
		}
		return head
	}
	record := append([]byte{22, 3, 1, 0x40, 0}, make([]byte, 0x4000)...)
	hello := slices.Concat(record[:5], []byte{1, 0, 0xff, 0xff}, record[9:], record, record, record[:0x4000])
	for name, crowd := range map[string]struct {
		gateway, secure, raw bool
		data                 string
	}{
		"whole frames":          {data: string(bytes.Repeat(frame(64<<10), 4))},
		"whole frames with TLS": {secure: true, data: string(bytes.Repeat(frame(64<<10), 4))},
		"half frames":           {data: string(bytes.Repeat(frame(64<<10), 4)[:250<<10])},
		"half handshakes":       {secure: true, raw: true, data: string(hello)},
		"half bodies":           {gateway: true, data: post + "Content-Length: 65536\r\n\r\n" + strings.Repeat(" ", 65535)},
		"lines before a body":   {gateway: true, data: post + lines(3900) + "Content-Length: 9\r\n\r\n"},
		"lines behind a call":   {gateway: true, data: post + "\r\n" + post + lines(3900)},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.Cluster = devtest.Start(t, dev.Config{Nodes: 1, Gateways: 1, Secure: crowd.secure, GatewayArgs: flag, NodeArgs: func(wire.NodeID) []string { return flag }})
			p := c.Nodes[0]
			if crowd.gateway {
				p = c.Gateways[0]
			}
			dial := plainly(p.Address)
			if crowd.secure && !crowd.raw {
				dial = c.securely(p.Address)
			}
			c.hold(4200, dial, []byte(crowd.data))
			time.Sleep(2 * time.Second)
			peak := c.peakMB(p)
			if t.Log(peak, "MB"); peak > memoryMB {
				t.Errorf("%s is past its --memory-mb of %d, at %d MB", p.Name, memoryMB, peak)
			}
			if !crowd.secure {
				c.save(c.dial(), "ada", "k", noise(50_000))
			}
		})
	}
}

func TestIdleConnectionsToTheMetricsPortStopNoNode(t *testing.T) {
	const descriptors = 1024
	c := newCluster(t)
	memories := c.start(dev.Config{Nodes: 1, Shards: 1})
	node := c.Nodes[0]
	node.Kill()
	node.Argv = slices.Concat([]string{"prlimit", fmt.Sprint("--nofile=", descriptors)}, node.Argv)
	if err := c.Start(devtest.Context(t)); err != nil {
		t.Fatal(err)
	}
	put := func(key int) {
		devtest.Eventually(t, func() error {
			if !node.Running() {
				t.Fatal(node.Err())
			}
			_, err := memories.Put(t.Context(), client.PutRequest{Owner: "ada", Key: fmt.Sprint(key), Value: noise(500_000), Lifetime: forever})
			return err
		})
	}
	put(0)
	c.hold(descriptors+200, plainly(probeAddress(node.ID)), []byte("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"))
	for key := range 200 { // enough to need new files
		put(key)
	}
}
