package loop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/verify/longtest"
)

func newLoop(t *testing.T, width int) *Loop {
	t.Helper()
	l, err := New(width)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Close)
	return l
}

// ping returns a function that wakes a task, and waits for its turn.
func ping(l *Loop, line Line) func() {
	had := make(chan struct{}, 1)
	task := l.NewTask(line, func(*Worker) bool {
		had <- struct{}{}
		return false
	})
	return func() {
		task.Wake()
		<-had
	}
}

func TestATaskHasOneTurnAtATimeAndMissesNoWake(t *testing.T) {
	longtest.Mark(t)
	l := newLoop(t, 4)
	var wakers sync.WaitGroup
	for i := range 8 {
		var inTurn atomic.Bool
		var asked, seen atomic.Int64
		task := l.NewTask(Line(i%2), func(w *Worker) bool {
			if inTurn.Swap(true) {
				t.Error("two turns of a task overlap")
			}
			if seen.Store(asked.Load()); seen.Load()%7 == 0 {
				w.Leave()
			}
			inTurn.Store(false)
			return false
		})
		for range 2 {
			wakers.Go(func() {
				for range 1000 {
					mine := asked.Add(1)
					for task.Wake(); seen.Load() < mine; {
						runtime.Gosched()
					}
				}
			})
		}
	}
	wakers.Wait()
}

func TestTurnsThatWaitWithoutSayingSoHoldUpNoOther(t *testing.T) {
	l := newLoop(t, 1)
	waiting, proceed := make(chan struct{}, 1), make(chan struct{})
	stall := func(line Line) {
		l.NewTask(line, func(*Worker) bool {
			waiting <- struct{}{}
			<-proceed
			return false
		}).Wake()
	}
	stall(Own)
	for range callsPerWorker {
		<-waiting
		ping(l, Calls)()
		stall(Calls)
	}
	<-waiting
	stall(Calls)
	for range 100 {
		ping(l, Own)()
	}
	if len(waiting) > 0 {
		t.Error("any number of calls may stall")
	}
	close(proceed)
	<-waiting
}

func TestAnOwnTurnWakesTasksWithoutTheLock(t *testing.T) {
	for _, stalls := range []bool{false, true} {
		l, had := newLoop(t, 1), make(chan struct{})
		reply := l.NewTask(Calls, func(*Worker) bool {
			close(had)
			return false
		})
		l.NewTask(Own, func(w *Worker) (more bool) {
			l.mu.Lock()
			more = w.removed // already, on a busy machine
			if !more && !reply.TryWake(false) {
				t.Error("the task is not woken")
			}
			if l.mu.Unlock(); stalls && !more {
				<-had
			}
			return more
		}).Wake()
		<-had
	}
}

func TestNeitherLineStarvesTheOther(t *testing.T) {
	for _, flooded := range []Line{Calls, Own} {
		l := newLoop(t, 1)
		for range 100 {
			l.NewTask(flooded, func(*Worker) bool { return true }).Wake()
		}
		for range 20 {
			ping(l, 1-flooded)()
		}
		l.Close()
	}
}

func TestWorkersJoinWhileCallsWait(t *testing.T) {
	l := newLoop(t, 3)
	var inTurn atomic.Int32
	three := make(chan struct{})
	reached := sync.OnceFunc(func() { close(three) })
	for range 50 {
		l.NewTask(Calls, func(*Worker) bool {
			if inTurn.Add(1) == 3 {
				reached()
			}
			for began := time.Now(); time.Since(began) < slice/2; {
				runtime.Gosched()
			}
			inTurn.Add(-1)
			return true
		}).Wake()
	}
	<-three
}

func TestAnAlarmWakesItsTaskEachTimeThatItIsSet(t *testing.T) {
	had := make(chan struct{})
	alarm, err := newLoop(t, 1).NewTask(Own, func(*Worker) bool {
		had <- struct{}{}
		return false
	}).NewAlarm()
	if err != nil {
		t.Fatal(err)
	}
	defer alarm.Close()
	for _, after := range []time.Duration{-time.Second, 0, time.Millisecond, time.Millisecond} {
		alarm.Set(time.Hour)
		alarm.Set(after)
		<-had
	}
}

func TestTheCollectorAndTimersRunBesideABusyLoop(t *testing.T) {
	for _, processors := range []int{1, 2} {
		was := runtime.GOMAXPROCS(processors)
		l := newLoop(t, 1)
		ping := ping(l, Calls)
		for i := range 500 {
			if ping(); i%50 == 0 {
				runtime.GC()
				time.Sleep(time.Microsecond)
			}
		}
		l.Close()
		runtime.GOMAXPROCS(was)
	}
}
