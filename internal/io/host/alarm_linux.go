package host

import (
	"context"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An Alarm is a timer of the kernel's. One of Go's also wakes the scheduler's monitor
// thread at its time, even if it has been put off since.
type Alarm struct {
	file *os.File
	raw  syscall.RawConn
}

// NewAlarm returns an Alarm that is not set. Run must follow.
func NewAlarm() (*Alarm, error) {
	fd, err := unix.TimerfdCreate(elapsedClock, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &Alarm{file: os.NewFile(uintptr(fd), "alarm")}
	a.raw, _ = a.file.SyscallConn() // it fails only for no file
	return a, nil
}

// Set replaces the time at which it goes off. It does nothing once Run has ended.
func (a *Alarm) Set(after time.Duration) {
	when := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(after), 1))} // zero would be never
	_ = a.raw.Control(func(fd uintptr) {
		// It fails only for a wrong argument.
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&when)), 0, 0, 0)
	})
}

// Run calls ring at once, and whenever the alarm goes off, until ctx ends.
func (a *Alarm) Run(ctx context.Context, ring func()) {
	defer a.file.Close()
	defer context.AfterFunc(ctx, func() { _ = a.file.SetReadDeadline(time.Unix(0, 1)) })()
	// Read waits for each new expiry. Set clears the last, which therefore need not be read.
	_ = a.raw.Read(func(uintptr) (done bool) {
		ring()
		return false
	})
}
