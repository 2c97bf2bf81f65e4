package loop

import (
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
			p.poll(true, now)
		}
		if parks := p.file != nil; parks != (gap > busyGap) {
			t.Errorf("with an event every %v, that it parks is %v", gap, parks)
		}
	}
}

func TestAMutedDescriptorWakesItsTaskOnceItIsHeardAgain(t *testing.T) {
	l, turns := newLoop(t, 1), make(chan struct{}, 8)
	task := l.NewTask(Own, func(*Worker) bool {
		turns <- struct{}{}
		return false
	})
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil || task.Watch(fd, nil) != nil {
		t.Fatal(err)
	}
	defer unix.Close(fd)
	defer task.Forget(fd)
	task.Mute(fd, true)
	_, _ = unix.Write(fd, []byte{1, 0, 0, 0, 0, 0, 0, 0})
	for range 10 {
		ping(l, Own)()
	}
	if len(turns) > 0 {
		t.Fatal("a muted descriptor has woken its task")
	}
	task.Mute(fd, false)
	<-turns
}
