package loop

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAPollerIsInGosPollerOnlyWhileItIsIdle(t *testing.T) {
	p, err := newPoller()
	if err != nil {
		t.Fatal(err)
	}
	defer p.close()
	p.mayHold = true
	var now time.Duration
	for _, gap := range []time.Duration{time.Second, time.Millisecond, 50 * time.Millisecond, time.Microsecond} {
		for range 200 {
			now += gap
			p.rouse()
			p.sleep(now)
		}
		if parks := p.file != nil; parks != (gap > busyGap) {
			t.Errorf("with an event every %v, that it parks is %v", gap, parks)
		}
	}
}

func TestAnEventDoesNotOutliveItsDescriptor(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	connect := func() (ours, theirs int) {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		must(err)
		t.Cleanup(func() { must(errors.Join(unix.Close(pair[0]), unix.Close(pair[1]))) })
		return pair[0], pair[1]
	}
	p, err := newPoller()
	must(err)
	defer p.close()
	l := &Loop{poller: p, watches: map[int32]watch{}} // without a worker
	task := l.NewTask(Calls, nil)

	fd, caller := connect()
	must(task.Watch(fd, func(Events) {}))
	must(unix.Shutdown(caller, unix.SHUT_RDWR))
	p.look()

	task.Forget(fd)
	next, _ := connect()
	must(unix.Dup3(next, fd, unix.O_CLOEXEC))
	var got Events
	must(task.Watch(fd, func(events Events) { got |= events }))
	p.deliver(l.deliver)
	p.look()
	if p.deliver(l.deliver); got != Writable {
		t.Errorf("a new connection has had the events %03b, want only that it is writable", got)
	}
}
