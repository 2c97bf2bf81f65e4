package remote

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// A floorFollower picks the version for a caller that belongs to no release: the
// lowest that is still open. A lower one would be refused or hold up a raise; a
// higher one could hold up a rollback.
type floorFollower struct {
	mu      sync.Mutex
	version memory.Version // 0 until it is known
	checked time.Time
}

const (
	floorCheckEvery   = time.Second
	floorCheckTimeout = 2 * time.Second
)

func (g *Gateway) exchangeAboveFloor(ctx context.Context, req Request) (reply, error) {
	if takesNoLease := req.Body == nil || strings.HasPrefix(req.Path, "/v1/admin/") && req.Path != api.PathLocate; g.Version != 0 || takesNoLease {
		return g.exchange(ctx, req, g.Version)
	}
	version := g.lowestOpenVersion(ctx, floorCheckEvery)
	answer, err := g.exchange(ctx, req, version)
	if errors.Is(err, memory.BelowFloor) {
		if higher := g.lowestOpenVersion(ctx, 0); higher > version {
			return g.exchange(ctx, req, higher)
		}
	}
	return answer, err
}

// lowestOpenVersion keeps to what it last knew while the control group is down,
// since the gateway's lease at that version still serves.
func (g *Gateway) lowestOpenVersion(ctx context.Context, maxAge time.Duration) memory.Version {
	f := &g.floor
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.checked) < maxAge {
		return f.version
	}
	if floor, known := g.askFloor(ctx, memory.AppFleet); known {
		f.version = floor.Target
	}
	f.checked = time.Now()
	return f.version
}

func (g *Gateway) askFloor(ctx context.Context, fleet memory.Fleet) (floor wire.FloorStatus, known bool) {
	ctx, cancel := context.WithTimeout(ctx, floorCheckTimeout)
	defer cancel()
	answer, err := g.exchange(ctx, Request{Path: api.PathFloorGet, Body: &api.Fleet{Fleet: fleet}}, 0)
	known = err == nil && json.Unmarshal(answer.body, &floor) == nil
	return floor, known
}

// CheckStoreFloor fails if the cluster's memories may have parts that this binary
// would drop from a copy. It lets the copy go on while the control group is down.
func (g *Gateway) CheckStoreFloor(ctx context.Context) error {
	if floor, known := g.askFloor(ctx, memory.StoreFleet); known && floor.Floor > memory.StoreVersion {
		return fmt.Errorf("this lethe binary has store version %d, below the cluster's store floor of %d, and could leave out parts of memories; run a newer binary",
			memory.StoreVersion, floor.Floor)
	}
	return nil
}
