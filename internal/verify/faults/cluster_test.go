//go:build faults

package faults_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/wire"
)

// A cluster starts nothing until it is told to, so that a test can first mount its nodes' directories.
type cluster struct {
	*testing.T
	*dev.Cluster
	dir string
}

func newCluster(t *testing.T) *cluster { return &cluster{T: t, dir: t.TempDir()} }

// start is devtest.Start with each node's probes switched on. It returns a client.
func (c *cluster) start(cfg dev.Config, nodeFlags ...string) *client.Client {
	c.Helper()
	cfg.Dir, cfg.NodeArgs = c.dir, func(id wire.NodeID) []string {
		return append([]string{"--metrics-listen=" + probeAddress(id)}, nodeFlags...)
	}
	c.Cluster = devtest.Start(c.T, cfg)
	return c.dial()
}

func (c *cluster) dial() *client.Client {
	c.Helper()
	return devtest.Dial(c.T, c.Cluster, client.Options{Version: 1})
}

// probeAddress is free, since the test has the network to itself.
func probeAddress(id wire.NodeID) string { return fmt.Sprint("127.0.0.1:", 9000+id) }

// probe returns a status of zero if the node does not answer.
func (c *cluster) probe(id wire.NodeID, path string) (status int, body string) {
	reply, err := (&http.Client{Timeout: devtest.Patience}).Get("http://" + probeAddress(id) + path)
	if err != nil {
		return 0, err.Error()
	}
	defer reply.Body.Close()
	text, _ := io.ReadAll(reply.Body)
	return reply.StatusCode, string(text)
}

func (c *cluster) run(argv ...string) {
	c.Helper()
	if output, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
		c.Fatalf("%v: %v\n%s", argv, err, output)
	}
}

func (c *cluster) nodeDir(id wire.NodeID) string {
	return filepath.Join(c.dir, fmt.Sprint("node-", id))
}

// mount lasts until the cluster has closed.
func (c *cluster) mount(at string, args ...string) {
	c.Helper()
	if err := os.MkdirAll(at, 0o700); err != nil {
		c.Fatal(err)
	}
	c.run(append(append([]string{"mount"}, args...), at)...)
	c.Cleanup(func() { c.run("umount", "--lazy", at) })
}

// mountMemory gives a disk of that size.
func (c *cluster) mountMemory(at string, mb int) {
	c.Helper()
	c.mount(at, "-t", "tmpfs", "-o", fmt.Sprintf("size=%dm", mb), "tmpfs")
}

// mountImage gives an ext4 on a loop device, whose file lies in the given folder.
func (c *cluster) mountImage(at, folder string, mb int) {
	c.Helper()
	image := filepath.Join(folder, "image")
	c.run("mkfs.ext4", "-q", "-m0", image, fmt.Sprint(mb, "M"))
	c.mount(at, "-o", "loop", image)
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}
