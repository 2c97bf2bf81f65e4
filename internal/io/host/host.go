// Package host reads the real machine's clocks and randomness, which the pure
// core only has passed in.
package host

import (
	"crypto/rand"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternway/lethe/internal/base/memory"
)

// Elapsed returns the time since some fixed point. It never goes back, and unlike
// Go's monotonic clock it keeps counting while the machine is suspended.
func Elapsed() time.Duration { return elapsed.now() }

// Wall returns this machine's idea of the present, which may be wrong.
func Wall() memory.Time { return memory.TimeOf(time.Now()) }

// CPUSeconds returns the user and system time that this process has used.
func CPUSeconds() float64 { return read(unix.CLOCK_PROCESS_CPUTIME_ID).Seconds() }

// CPUOf runs some work, and returns the processor time that it took: none of its waits for a core or a disk.
func CPUOf(work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before := read(unix.CLOCK_THREAD_CPUTIME_ID)
	work()
	return read(unix.CLOCK_THREAD_CPUTIME_ID) - before
}

// Random fills b with bytes that no one can predict.
func Random(b []byte) { _, _ = rand.Read(b) } // it never fails

func read(clock int32) time.Duration {
	var now unix.Timespec
	if err := getTime(clock, &now); err != nil {
		panic("host: no promise can be kept without a clock: " + err.Error())
	}
	return time.Duration(now.Nano())
}
