//go:build faults

package faults_test

import (
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/wire"
)

// hangingDisk puts a node on a device whose file lies on a second file system. Freezing that
// one leaves the device's writes unanswered, as a network volume that has gone away does.
func (c *cluster) hangingDisk(id wire.NodeID) (hang func() (resume func())) {
	scratch := c.TempDir()
	memory, outer := filepath.Join(scratch, "memory"), filepath.Join(scratch, "outer")
	c.mountMemory(memory, 700)
	c.mountImage(outer, memory, 650)
	c.mountImage(c.nodeDir(id), outer, 400)
	return func() func() {
		c.run("fsfreeze", "--freeze", outer)
		resume := func() { _ = exec.Command("fsfreeze", "--unfreeze", outer).Run() } // fails the second time
		c.Cleanup(resume)
		return resume
	}
}

func TestALeaderWhoseDiskHangsGivesWay(t *testing.T) {
	c := newCluster(t)
	hang := c.hangingDisk(1)
	cl := c.start(dev.Config{Shards: 12})
	us := startUsers(t, cl, 60, 50*time.Millisecond)
	devtest.Eventually(t, func() error {
		status, err := cl.Status(t.Context())
		if err == nil && !status.Nodes[0].LeadsControl {
			return errors.New("node 1 does not lead the control group")
		}
		return err
	})
	us.awaitServed()

	resume := hang()
	devtest.Eventually(t, func() error {
		if code, body := c.probe(1, "/readyz"); code == http.StatusOK || !strings.Contains(body, "disk") {
			return fmt.Errorf("/readyz answers %d, %q", code, body)
		}
		return nil
	})
	us.awaitServed()
	newcomer := c.dial()
	devtest.Eventually(t, func() error {
		_, err := newcomer.Get(t.Context(), client.GetRequest{Owner: "any", Key: "any"})
		return err
	})
	devtest.Eventually(t, func() error {
		status, err := cl.Status(t.Context())
		if err == nil && (status.Release.Signal == wire.Go || !strings.Contains(fmt.Sprint(status.Release), "disk")) {
			return fmt.Errorf("the status says %v", status.Release)
		}
		return err
	})

	resume()
	if err := c.Ready(devtest.Context(t)); err != nil {
		t.Fatal(err)
	}
	us.verify()
}

func TestReadsGoOnWhileTwoDisksHang(t *testing.T) {
	readWhileTwoDisksHang(t, time.Second, "[45]", "[45]", "[45]") // more load would gather the leaders in 2 s
}

func TestReadsGoOnWhileTwoDisksHangUnderGatheredLeaders(t *testing.T) {
	readWhileTwoDisksHang(t, 30*time.Millisecond, "1[23]", "[01]", "[01]") // enough load, even if few owners fall to node 1
}

// readWhileTwoDisksHang first waits until each node leads as many groups as its pattern says. Then the usual load begins.
func readWhileTwoDisksHang(t *testing.T, firstPause time.Duration, leads ...string) {
	c := newCluster(t)
	hangs := []func() func(){c.hangingDisk(1), c.hangingDisk(2)}
	cl := c.start(dev.Config{Shards: 12, Lease: time.Minute}) // no lease can be renewed meanwhile
	us := startUsers(t, cl, 60, firstPause)
	us.awaitServed()
	devtest.Eventually(t, func() error { // a handover that is under way needs two disks
		time.Sleep(500 * time.Millisecond) // fifty scrapes a second would keep node 1 too busy to invite leaders
		for i, node := range c.Nodes {
			if _, metrics := c.probe(node.ID, "/metrics"); !regexp.MustCompile(`state="leading"} ` + leads[i] + `\n`).MatchString(metrics) {
				return fmt.Errorf("%s does not lead %s groups", node.Name, leads[i])
			}
		}
		return nil
	})
	us.pause.Store(int64(50 * time.Millisecond))
	time.Sleep(firstPause)

	var resumes []func()
	for _, hang := range hangs {
		resumes = append(resumes, hang())
	}
	time.Sleep(6 * time.Second) // twice as long as a leader takes to give way
	for i := range 60 {
		if _, err := cl.Get(t.Context(), client.GetRequest{Owner: fmt.Sprint("reader", i), Key: "any"}); err != nil {
			t.Fatal(err)
		}
	}
	for _, resume := range resumes {
		resume()
	}
	us.awaitServed()
	us.verify()
}

func TestAStallOfAllDisksRestartsNobody(t *testing.T) {
	c := newCluster(t)
	hangs := []func() func(){c.hangingDisk(1), c.hangingDisk(2), c.hangingDisk(3)}
	us := startUsers(t, c.start(dev.Config{Shards: 12}), 60, 50*time.Millisecond)
	us.awaitServed()

	var resumes []func()
	for _, hang := range hangs {
		resumes = append(resumes, hang())
	}
	for end := time.Now().Add(40 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		for _, node := range c.Nodes {
			if code, body := c.probe(node.ID, "/healthz"); code != http.StatusOK {
				t.Fatalf("the /healthz of %s answers %d, %q", node.Name, code, body)
			}
		}
	}
	for _, resume := range resumes {
		resume()
	}
	us.awaitServed()
	us.verify()
}
