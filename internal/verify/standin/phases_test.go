package standin

import (
	"testing"
	"time"
)

func TestAPhaseKeepsTheFirstTimeOfEachShare(t *testing.T) {
	var ps phases
	for second, done := range []float64{0, 0.4, 0.6, 0.3, 0.7, 0.95, 0.99} {
		ps.note(time.Duration(10+second)*time.Second, "move", done, "shard 7")
	}
	ps.note(20*time.Second, "restore", 0, "")
	ps.end(21 * time.Second)
	ps.end(30 * time.Second)
	if p := ps[0]; p.Half != 2 || p.Most != 5 || p.All != 10 || p.Last != "shard 7" {
		t.Errorf("the first is %+v", p)
	}
	if p := ps[1]; p.Half != 1 || p.All != 1 {
		t.Errorf("the second is %+v", p)
	}
}
