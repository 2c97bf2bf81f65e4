package server

import (
	"sync"
	"testing"
)

func TestACrewRunsAllWorkAtOnce(t *testing.T) {
	var c crew
	for range 3 { // the later rounds find some goroutines idle
		var begun, ended sync.WaitGroup
		begun.Add(3 * maxIdleCrew)
		ended.Add(3 * maxIdleCrew)
		for range 3 * maxIdleCrew {
			c.Go(func() {
				begun.Done()
				begun.Wait()
				ended.Done()
			})
		}
		ended.Wait()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.idle) > maxIdleCrew {
		t.Errorf("%d goroutines are kept", len(c.idle))
	}
}
