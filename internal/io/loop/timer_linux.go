package loop

import (
	"errors"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A timer is the kernel's. One of Go's also wakes the scheduler's monitor, costs three
// times as much, and is rounded to milliseconds.
type timer int

func newTimer(clock int) (timer, error) {
	fd, err := unix.TimerfdCreate(clock, unix.TFD_CLOEXEC)
	return timer(fd), os.NewSyscallError("timerfd_create", err)
}

// set also clears the last expiry, which therefore need not be read.
func (t timer) set(after time.Duration) { t.setNanoseconds(max(int64(after), 1)) }
func (t timer) stop()                   { t.setNanoseconds(0) }

func (t timer) setNanoseconds(after int64) {
	when := unix.ItimerSpec{Value: unix.NsecToTimespec(after)}
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(t), 0, uintptr(unsafe.Pointer(&when)), 0, 0, 0); errno != 0 {
		panic(os.NewSyscallError("timerfd_settime", errno)) // only for a wrong argument
	}
}

// An Alarm wakes a task. Its time includes that for which the machine is suspended.
type Alarm struct {
	task  *Task
	timer timer
}

// NewAlarm returns an Alarm that is not set.
func (t *Task) NewAlarm() (*Alarm, error) {
	timer, err := newTimer(unix.CLOCK_BOOTTIME)
	if err != nil {
		return nil, err
	}
	if err := t.Watch(int(timer), nil); err != nil {
		return nil, errors.Join(err, unix.Close(int(timer)))
	}
	return &Alarm{t, timer}, nil
}

// Set replaces the time at which it goes off.
func (a *Alarm) Set(after time.Duration) { a.timer.set(after) }

// Close follows the last Set.
func (a *Alarm) Close() {
	a.task.Forget(int(a.timer))
	_ = unix.Close(int(a.timer))
}

// A watchdog has a thread of its own. Go's poller may go unwatched for as long as a turn stalls.
type watchdog struct{ timer }

// newWatchdog calls expired at each expiry, until that reports false.
func newWatchdog(expired func() (again bool)) (*watchdog, error) {
	timer, err := newTimer(unix.CLOCK_MONOTONIC)
	if err != nil {
		return nil, err
	}
	go func() {
		defer unix.Close(int(timer))
		for again := true; again; again = expired() {
			_, _ = unix.Read(int(timer), make([]byte, 8)) // an interruption only costs a look
		}
	}()
	return &watchdog{timer}, nil
}
