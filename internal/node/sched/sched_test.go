package sched_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/node/sched"
	"github.com/lanternway/lethe/internal/node/sched/schedtest"
)

func TestTimersFireByTimeAndThenInTheOrderSet(t *testing.T) {
	loop := schedtest.NewLoop()
	var fired []string
	note := func(name string) func(time.Duration) {
		return func(now time.Duration) { fired = append(fired, fmt.Sprint(name, " ", now)) }
	}
	loop.At(3*time.Second, note("late"))
	loop.At(time.Second, func(now time.Duration) { loop.At(now, note("set by a timer")) })
	loop.At(time.Second, note("second"))
	loop.Post(note("posted"))
	loop.Pass(2 * time.Second)
	if want := []string{"posted 0s", "second 1s", "set by a timer 1s"}; !slices.Equal(fired, want) || loop.Next() != 3*time.Second {
		t.Fatalf("fired %q, want %q; the next is at %v", fired, want, loop.Next())
	}
	if loop.Pass(time.Second); len(fired) != 4 || loop.Next() != sched.Never {
		t.Fatalf("fired %q; the next is at %v", fired, loop.Next())
	}
}
