package floor

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Verify checks a proof without the cluster: every old lease ended before the
// fence began, and the fences cover the hash space. It shows that the proof is
// sound, not who wrote it.
func Verify(p *wire.DrainProof) error {
	switch {
	case p == nil:
		return errors.New("there is no proof: a founding floor needs none, and a raise has one only once it is raised")
	case !slices.Contains(memory.Fleets[:], p.Fleet):
		return fmt.Errorf("there is no fleet %q", p.Fleet)
	case p.From < 1 || p.Version <= p.From:
		return fmt.Errorf("from version %d to %d is no raise", p.From, p.Version)
	case p.ClosedTick > p.FenceTick || p.FenceTick > p.RaisedTick:
		return fmt.Errorf("close, fence and raise are out of order, at ticks %d, %d and %d", p.ClosedTick, p.FenceTick, p.RaisedTick)
	}
	return errors.Join(verifyDrain(p), verifyFences(p))
}

func verifyDrain(p *wire.DrainProof) error {
	open := map[wire.LeaseID]bool{}
	for _, id := range p.OldLeases {
		open[id] = true
	}
	for _, end := range p.Leases {
		if !open[end.Lease] {
			return fmt.Errorf("lease %d ends twice, or was not live at the close", end.Lease)
		}
		open[end.Lease] = false
		if err := verifyEnd(p, end); err != nil {
			return fmt.Errorf("lease %d %w", end.Lease, err)
		}
	}
	if i := slices.IndexFunc(p.OldLeases, func(id wire.LeaseID) bool { return open[id] }); i >= 0 {
		return fmt.Errorf("lease %d was live at the close, and nothing says how it ended", p.OldLeases[i])
	}
	return nil
}

func verifyEnd(p *wire.DrainProof, end wire.LeaseEnd) error {
	version := *end.Versions.Of(p.Fleet)
	switch {
	case version < p.From || version >= p.Version:
		return fmt.Errorf("has version %d, which this raise does not drain", version)
	case end.AtTick < p.ClosedTick || end.AtTick > p.FenceTick:
		return fmt.Errorf("ended at tick %d, outside the drain from %d to %d", end.AtTick, p.ClosedTick, p.FenceTick)
	case end.Ended != wire.Released && end.Ended != wire.Lapsed && end.Ended != wire.Evicted:
		return fmt.Errorf("has the unknown ending %q", end.Ended)
	case end.Ended != wire.Released && end.AtTick <= end.LastTick:
		return fmt.Errorf("is called %s at tick %d, but was good until %d", end.Ended, end.AtTick, end.LastTick)
	}
	return nil
}

func verifyFences(p *wire.DrainProof) error {
	var ranges []wire.Range
	seen := map[wire.GroupID]bool{}
	for _, s := range p.Shards {
		switch {
		case seen[s.Shard]:
			return fmt.Errorf("shard %d is listed twice", s.Shard)
		case s.Version < p.Version:
			return fmt.Errorf("shard %d is fenced at version %d, below %d", s.Shard, s.Version, p.Version)
		case s.Index == 0:
			return fmt.Errorf("shard %d names no log entry for its fence", s.Shard)
		}
		seen[s.Shard], ranges = true, append(ranges, s.Range)
	}
	return Cover(ranges)
}
