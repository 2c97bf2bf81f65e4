package dev_test

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/io/witness"
	"github.com/lanternway/lethe/internal/wire"
)

// These tests use `lethe dev` as a script would.

type listed struct {
	Name, Role, Dir, Address, URL string
	Pid                           int
	Running                       bool
	Argv                          []string
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func command(t *testing.T, dir string, flags ...string) *exec.Cmd {
	args := append([]string{"dev", "--dir", dir, "--listen", "127.0.0.1:0", "--shards", "2"}, flags...)
	return exec.CommandContext(devtest.Context(t), devtest.Binary(t), dev.Overridden(args)...)
}

// startDev returns once `lethe dev` has printed "ready".
func startDev(t *testing.T, dir string, flags ...string) *exec.Cmd {
	t.Helper()
	cmd := command(t, dir, flags...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.Stderr = t.Output()
	stdout, err := cmd.StdoutPipe()
	must(t, errors.Join(err, cmd.Start()))
	t.Cleanup(func() { _ = cmd.Wait() })
	for lines := bufio.NewScanner(stdout); lines.Scan(); {
		if lines.Text() == "ready" {
			return cmd
		}
	}
	t.Fatal("lethe dev ended without being ready")
	return nil
}

func processes(t *testing.T, dir string) (list []listed) {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(dir, "processes.json"))
	must(t, errors.Join(err, json.Unmarshal(data, &list)))
	return list
}

// awaitGone watches the addresses, since a dead orphan's pid may linger unreaped.
func awaitGone(t *testing.T, list ...listed) {
	t.Helper()
	for _, p := range list {
		devtest.Eventually(t, func() error {
			listener, err := net.Listen("tcp", p.Address)
			if err != nil {
				return fmt.Errorf("%s still runs: %w", p.Name, err)
			}
			return listener.Close()
		})
	}
}

func dial(t *testing.T, gateway listed) *client.Client {
	t.Helper()
	c, err := client.Dial(devtest.Context(t), client.Options{Endpoint: gateway.URL, Timeout: devtest.Patience})
	must(t, err)
	return c
}

func save(t *testing.T, gateway listed, key string) {
	t.Helper()
	c := dial(t, gateway)
	defer c.Close()
	_, err := c.Put(t.Context(), client.PutRequest{Owner: "ada", Key: key, Value: []byte("1"), Lifetime: client.Lifetime{UntilErased: true}})
	must(t, err)
}

func recall(t *testing.T, gateway listed, key string) {
	t.Helper()
	c := dial(t, gateway)
	defer c.Close()
	got, err := c.Get(t.Context(), client.GetRequest{Owner: "ada", Key: key})
	if must(t, err); got.Memory == nil {
		t.Fatalf("%q is gone", key)
	}
}

func TestSameDirBringsDataBack(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	first := startDev(t, dir)
	before := processes(t, dir)
	save(t, before[0], "tea")
	refused(t, command(t, dir), "in use by process")

	if runtime.GOOS == "linux" {
		must(t, first.Process.Kill())
	} else {
		must(t, first.Process.Signal(syscall.SIGTERM))
	}
	_ = first.Wait()
	awaitGone(t, before...)
	refused(t, command(t, dir, "--nodes", "5"), "give --nodes 3")
	refused(t, command(t, dir, "--listen", "0.0.0.0:0"), "only on loopback")

	squatter, err := net.Listen("tcp", before[0].Address)
	for _, node := range before[1:3] {
		if errors.Is(err, syscall.EADDRINUSE) { // the ports are free for other tests' clusters now
			squatter, err = net.Listen("tcp", node.Address)
		}
	}
	must(t, err)
	defer squatter.Close()
	refused(t, command(t, dir, "--listen", squatter.Addr().String()), "choose another --listen")

	second := startDev(t, dir)
	after := processes(t, dir)
	recall(t, after[2], "tea")

	must(t, errors.Join(second.Process.Signal(syscall.SIGINT), second.Wait()))
	awaitGone(t, after...)
	for i, p := range after[:3] {
		path, err := witness.Path("", p.Dir, wire.NodeID(i+1))
		if _, gone := os.Stat(path); err != nil || gone == nil {
			t.Errorf("%s has left its witness behind (%v)", p.Name, err)
		}
	}
}

func TestClustersKeepTheirWitnessesApart(t *testing.T) {
	t.Parallel()
	for range 2 {
		c := devtest.Start(t, dev.Config{Nodes: 1, Shards: 1})
		found, err := filepath.Glob(filepath.Join(c.WitnessDir, "*-node1"))
		if must(t, err); len(found) != 1 {
			t.Fatalf("the folder %q has the witnesses %v", c.WitnessDir, found)
		}
	}
}

func TestAStopLeavesNoLeaseToHoldUpAFloor(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	first := startDev(t, dir, "--lease", "5m")
	get := `{"owner": "ada", "namespace": [], "key": "tea"}`
	reply, err := http.Post(processes(t, dir)[0].URL+"/v1/memories/get", "application/json", strings.NewReader(get)) //nolint:noctx // the gateway has a timeout
	must(t, err)
	if must(t, reply.Body.Close()); reply.StatusCode != http.StatusOK {
		t.Fatal(reply.Status)
	}
	must(t, errors.Join(first.Process.Signal(syscall.SIGINT), first.Wait()))

	startDev(t, dir)
	c := dial(t, processes(t, dir)[0])
	defer c.Close()
	status, err := c.Status(t.Context())
	if must(t, err); len(status.Leases) > 0 {
		t.Errorf("the last run has left %+v", status.Leases)
	}
}

func TestDirKnowsItsNodes(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	first := startDev(t, dir, "--nodes", "1")
	must(t, errors.Join(first.Process.Signal(syscall.SIGINT), first.Wait()))
	startDev(t, dir)
	if list := processes(t, dir); len(list) != 1 {
		t.Fatalf("processes.json lists %+v", list)
	}
}

func refused(t *testing.T, cmd *exec.Cmd, words string) {
	t.Helper()
	if output, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(output), words) {
		t.Fatalf("%v ended with %v; want a failure that says %q:\n%s", cmd.Args, err, words, output)
	}
}

func TestScriptRestartsAChildFromItsArgv(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDev(t, dir, "--nodes", "1", "--gateways", "2")
	list := processes(t, dir)
	if len(list) != 3 || list[0].Role != "node" || list[1].Role != "gateway" {
		t.Fatalf("processes.json lists %+v", list)
	}
	save(t, list[2], "tea")

	for i, p := range list[:2] {
		must(t, syscall.Kill(p.Pid, syscall.SIGKILL))
		devtest.Eventually(t, func() error {
			if now := processes(t, dir)[i]; now.Running || now.Pid != p.Pid {
				return fmt.Errorf("processes.json lists %+v", now)
			}
			return nil
		})
		again := exec.CommandContext(t.Context(), p.Argv[0], p.Argv[1:]...)
		must(t, again.Start())
		t.Cleanup(func() { _ = again.Wait() })
	}
	devtest.Eventually(t, func() error {
		conn, err := net.Dial("tcp", list[1].Address)
		if err == nil {
			conn.Close()
		}
		return err
	})
	recall(t, list[1], "tea")
}
