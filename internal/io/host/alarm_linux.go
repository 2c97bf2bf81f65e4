package host

import (
	"context"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

type kernelAlarm struct {
	file *os.File
	raw  syscall.RawConn
}

func newKernelAlarm() (Alarm, bool) {
	fd, err := unix.TimerfdCreate(elapsedClock, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, false
	}
	file := os.NewFile(uintptr(fd), "alarm")
	// A deadline can be set only on a file that Go's poller has taken.
	if file.SetReadDeadline(time.Time{}) != nil {
		_ = file.Close()
		return nil, false
	}
	raw, _ := file.SyscallConn() // it fails only for no file
	return kernelAlarm{file, raw}, true
}

func (a kernelAlarm) Set(after time.Duration) {
	when := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(after), 1))} // zero would be never
	_ = a.raw.Control(func(fd uintptr) {
		// It fails only for a wrong argument.
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&when)), 0, 0, 0)
	})
}

func (a kernelAlarm) Run(ctx context.Context, ring func()) {
	defer a.file.Close()
	defer context.AfterFunc(ctx, func() { _ = a.file.SetReadDeadline(time.Unix(0, 1)) })()
	// Read waits for each new expiry. Set clears the last, which therefore need not be read.
	_ = a.raw.Read(func(uintptr) (done bool) {
		ring()
		return false
	})
}
