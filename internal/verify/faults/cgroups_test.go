//go:build faults && spiral

package faults_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/lanternway/lethe/internal/cli/dev"
)

const cgroupRoot = "/sys/fs/cgroup"

// A cgroup limits some nodes by one controller.
type cgroup struct {
	*cluster
	path    string
	unified bool // version 2, which names its files otherwise
}

// confine takes the controller's name in version 1.
func (c *cluster) confine(controller string, nodes ...*dev.Process) cgroup {
	_, err := os.Stat(filepath.Join(cgroupRoot, "cgroup.subtree_control"))
	name := fmt.Sprint("lethe-", controller, "-", os.Getpid())
	g := cgroup{c, filepath.Join(cgroupRoot, controller, name), err == nil}
	if g.unified {
		g.path = filepath.Join(cgroupRoot, name)
	}
	c.must(os.Mkdir(g.path, 0o700))
	c.Cleanup(func() {
		for _, node := range nodes {
			node.Kill()
		}
		c.must(os.Remove(g.path))
	})
	for _, node := range nodes {
		g.set("cgroup.procs", node.Pid())
	}
	return g
}

func (g cgroup) set(file string, value any) {
	g.must(os.WriteFile(filepath.Join(g.path, file), fmt.Append(nil, value), 0o600))
}

func (g cgroup) limitCPU(percentOfACore int) {
	const periodMicros = 10_000
	if quota := percentOfACore * periodMicros / 100; g.unified {
		g.set("cpu.max", fmt.Sprint(quota, periodMicros))
	} else {
		g.set("cpu.cfs_period_us", periodMicros)
		g.set("cpu.cfs_quota_us", quota)
	}
}

// limitWrites slows the device that a folder lies on.
func (g cgroup) limitWrites(folder string, perSecond int) (lift func()) {
	var stat unix.Stat_t
	g.must(unix.Stat(folder, &stat))
	device := fmt.Sprint(unix.Major(stat.Dev), ":", unix.Minor(stat.Dev))
	if g.unified {
		g.set("io.max", fmt.Sprint(device, " wiops=", perSecond))
		return func() { g.set("io.max", device+" wiops=max") }
	}
	g.set("blkio.throttle.write_iops_device", fmt.Sprint(device, " ", perSecond))
	return func() { g.set("blkio.throttle.write_iops_device", device+" 0") }
}

// shareCores divides this process's cores, as lists for taskset.
func (c *cluster) shareCores(first, second int) (string, string) {
	var mine unix.CPUSet
	c.must(unix.SchedGetaffinity(0, &mine))
	if mine.Count() < first+second {
		c.Fatalf("this needs %d cores, and has %d", first+second, mine.Count())
	}
	var cores []string
	for core := 0; len(cores) < first+second; core++ {
		if mine.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return strings.Join(cores[:first], ","), strings.Join(cores[first:], ",")
}
