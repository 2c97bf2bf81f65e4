package upkeep

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// Beside a voter that lags, logBatch takes only leastBatch rows.
func TestASmallRekeyEndsSoonBesideAVoterThatKeepsLagging(t *testing.T) {
	if openbug.Reproduces(t, "rows move in two minutes") {
		return
	}
	p, moved := admit.NewPacer(), 0
	for now := time.Duration(0); now < 2*time.Minute; now += 10 * time.Millisecond {
		if p.Lags(3, time.Second, now); p.Admits([]wire.NodeID{1, 2, 3}, now) {
			moved += leastBatch
		}
	}
	if moved < 50_000 {
		t.Errorf("only %d rows move in two minutes", moved)
	}
}
