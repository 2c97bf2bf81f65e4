package main

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternway/lethe/internal/verify/bench"
)

// usage is what the servers have used, beside their own CPU time.
type usage struct {
	readBytes, writtenBytes float64 // by their processes, from and to the disk

	// Whatever else runs on the machine is in these too.
	busySeconds                          float64 // of the servers' cores
	kernelSeconds                        float64 // of the kernel's threads, on any core
	deviceReads, deviceRead, deviceWrote float64 // a count, and bytes
}

// A reading is the counters at one moment.
type reading struct {
	usage
	kernelThreads map[int]float64 // which come and go
}

func (u *usage) add(before, after reading) {
	u.readBytes += after.readBytes - before.readBytes
	u.writtenBytes += after.writtenBytes - before.writtenBytes
	u.busySeconds += after.busySeconds - before.busySeconds
	u.deviceReads += after.deviceReads - before.deviceReads
	u.deviceRead += after.deviceRead - before.deviceRead
	u.deviceWrote += after.deviceWrote - before.deviceWrote
	for pid, seconds := range after.kernelThreads {
		if used := seconds - before.kernelThreads[pid]; used > 0 {
			u.kernelSeconds += used
		}
	}
}

var started = time.Now()

const (
	ticksPerSecond = 100 // in /proc
	sectorBytes    = 512 // in /sys, and in a file's count of blocks
	kthreadd       = 2   // the parent of the kernel's threads
)

// read leaves at zero what this machine does not tell.
func (s *servers) read() reading {
	u := reading{kernelThreads: map[int]float64{}}
	var cores unix.CPUSet
	for _, server := range s.pids {
		_ = unix.SchedGetaffinity(server, &cores) // the same for all
		for _, pid := range append(children(server), server) {
			u.readBytes += procField(pid, "io", "read_bytes")
			u.writtenBytes += procField(pid, "io", "write_bytes") - procField(pid, "io", "cancelled_write_bytes")
		}
	}
	// Busy time is only sampled at ticks, but a tickless kernel keeps idle time exactly.
	stat, _ := os.ReadFile("/proc/stat")
	for line := range strings.Lines(string(stat)) {
		var core int
		var skip, idle, waiting float64
		if _, err := fmt.Sscanf(line, "cpu%d %f %f %f %f %f", &core, &skip, &skip, &skip, &idle, &waiting); err == nil && line[3] != ' ' && cores.IsSet(core) {
			u.busySeconds += time.Since(started).Seconds() - (idle+waiting)/ticksPerSecond
		}
	}
	for _, pid := range children(kthreadd) {
		u.kernelThreads[pid] = cpuSeconds(pid)
	}
	var dir unix.Stat_t
	if unix.Stat(s.dir, &dir) == nil {
		var skip, read, written float64
		stat, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(dir.Dev), unix.Minor(dir.Dev)))
		_, _ = fmt.Sscan(string(stat), &u.deviceReads, &skip, &read, &skip, &skip, &skip, &written)
		u.deviceRead, u.deviceWrote = read*sectorBytes, written*sectorBytes
	}
	return u
}

// procField returns a number from one of a process's files of "name: number" lines.
func procField(pid int, file, name string) (number float64) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file))
	_, rest, _ := strings.Cut(string(text), "\n"+name+":")
	_, _ = fmt.Sscan(rest, &number) // zero for a process that has ended
	return number
}

func children(pid int) (pids []int) {
	list, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", pid))
	for child := range strings.FieldsSeq(string(list)) {
		pid, _ := strconv.Atoi(child)
		pids = append(pids, pid)
	}
	return pids
}

// noteUsage is of the last measurement, and of all replicas together.
func (t *trial) noteUsage(r *bench.Report) {
	if len(t.servers.pids) == 0 {
		return
	}
	t.note("servers' whole cores, µs a turn", 1e6*t.used.busySeconds/r.Turns)
	t.note("all kernel threads, µs a turn", 1e6*t.used.kernelSeconds/r.Turns)
	if t.system.bound || t.shape.memoryMB == 0 && t.shape.mix == standardTurn {
		return
	}
	t.note("disk reads a turn", t.used.deviceReads/r.Turns)
	t.note("KB read a turn", t.used.readBytes/1000/r.Turns)
	t.note("KB read a turn, whole device", t.used.deviceRead/1000/r.Turns)
	t.note("KB written a turn", t.used.writtenBytes/1000/r.Turns)
	t.note("KB written a turn, whole device", t.used.deviceWrote/1000/r.Turns)
	t.note("files over live values", t.servers.fileBytes()/replicas/t.liveBytes())
	if t.shape.memoryMB > 0 {
		t.note("live values over memory", t.liveBytes()/float64(t.shape.memoryMB<<20))
	}
}

func (t *trial) liveBytes() float64 { return float64(t.bench.Live() * t.bench.ValueBytes) }

// fileBytes passes over the files that a server deletes meanwhile. It leaves out
// PostgreSQL's log, whose size follows from a setting made here, and from the load's speed.
func (s *servers) fileBytes() (bytes float64) {
	_ = filepath.Walk(s.dir, func(path string, info fs.FileInfo, err error) error {
		switch {
		case err != nil:
		case info.Name() == "pg_wal" || path == s.backups():
			return filepath.SkipDir
		default:
			bytes += float64(info.Sys().(*syscall.Stat_t).Blocks * sectorBytes)
		}
		return nil
	})
	return bytes
}

// residentMiB returns the largest server's VmRSS, or its peak, VmHWM.
func (s *servers) residentMiB(field string) (largest float64) {
	for _, pid := range s.pids {
		largest = max(largest, procField(pid, "status", field)/1024)
	}
	return largest
}
