package abreast

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestResultsComeInOrderFromCallsSideBySide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		items, start := []time.Duration{4, 3, 2, 1, 4, 3, 2, 1}, time.Now()
		var got []time.Duration
		for item, result := range Map(t.Context(), slices.Values(items), 4, func(_ context.Context, d time.Duration) time.Duration {
			time.Sleep(d)
			return -d
		}) {
			if got = append(got, item); result != -item {
				t.Errorf("%d has the result %d", item, result)
			}
		}
		if took := time.Since(start); !slices.Equal(got, items) || took != 8 {
			t.Errorf("got %d after %d", got, took)
		}
	})
}

func TestLeavingTheLoopEndsTheCalls(t *testing.T) {
	var ended atomic.Int32
	for range Map(t.Context(), slices.Values([]int{0, 1, 2, 3, 4, 5}), 4, func(ctx context.Context, n int) int32 {
		if n > 0 {
			<-ctx.Done()
		}
		return ended.Add(1)
	}) {
		break
	}
	if ended.Load() != 4 {
		t.Errorf("%d calls have ended, want the 4 that had begun", ended.Load())
	}
}
