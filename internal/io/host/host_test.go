package host

import (
	"testing"
	"time"
)

func TestCPUOfLeavesOutWaits(t *testing.T) {
	const wait = 200 * time.Millisecond
	if took := CPUOf(func() { time.Sleep(wait) }); took < 0 || took >= wait {
		t.Errorf("a sleep of %v has computed for %v", wait, took)
	}
}

func TestElapsedCountsTimeSpentAsleep(t *testing.T) {
	const nap = 20 * time.Millisecond
	before := Elapsed()
	time.Sleep(nap)
	if got := Elapsed() - before; got < nap*9/10 {
		t.Fatalf("%s passed during a nap of %s", got, nap)
	}
}

func TestCPUSecondsCountsWork(t *testing.T) {
	deadline := time.Now().Add(time.Minute)
	for before := CPUSeconds(); CPUSeconds() < before+0.005; {
		if time.Now().After(deadline) {
			t.Fatal("spinning used no CPU")
		}
	}
}
