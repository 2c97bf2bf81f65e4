package server

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An alarm is a timer of the kernel's. One of Go's also wakes the scheduler's
// monitor, costs three times as much, and is rounded to milliseconds.
type alarm struct {
	file *os.File
	fd   uintptr
}

// newAlarm calls ring, from one goroutine, at once and whenever the alarm goes off.
func newAlarm(ring func()) (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &alarm{file: os.NewFile(uintptr(fd), "alarm"), fd: uintptr(fd)}
	raw, err := a.file.SyscallConn()
	if err != nil {
		a.stop()
		return nil, err
	}
	go func() {
		// Read waits for each new expiry until the file is closed. Setting the timer clears the last.
		_ = raw.Read(func(uintptr) bool {
			ring()
			return false
		})
	}()
	return a, nil
}

// set replaces the time at which it goes off.
func (a *alarm) set(after time.Duration) {
	when := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(after), 1))} // zero would be never
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, a.fd, 0, uintptr(unsafe.Pointer(&when)), 0, 0, 0); errno != 0 {
		panic(os.NewSyscallError("timerfd_settime", errno)) // only for a wrong argument
	}
}

func (a *alarm) stop() { _ = a.file.Close() }
