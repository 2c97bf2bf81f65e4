package host

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const elapsedClock = unix.CLOCK_BOOTTIME

// getTime does not tell the scheduler of a call that cannot block. Telling it would
// wake its monitor thread, which costs many times as much as the call.
func getTime(clock int32, now *unix.Timespec) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clock), uintptr(unsafe.Pointer(now)), 0); errno != 0 {
		return errno
	}
	return nil
}
