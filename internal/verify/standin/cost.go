package standin

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/io/host"
)

// A Cost is the nodes' use of the processor during a scene, in cores. It leaves
// out nodes that were down or restarted.
type Cost struct {
	Scene         string  `json:"scene"`
	Nodes         int     `json:"nodes"`
	Leases        int     `json:"leases"`
	Shards        int     `json:"shards"`
	Total         float64 `json:"total"`
	Median        float64 `json:"median"`
	Busiest       float64 `json:"busiest"` // outside the control group, if any node is
	ControlLeader float64 `json:"control_leader"`
}

// meters is one reading of every node's CPU time.
type meters struct {
	status   client.Status
	readings map[client.NodeID]reading
}

type reading struct{ cpuSeconds, atSeconds float64 }

// readMeters returns what it can get in a moment, since nodes may be down.
func (d *director) readMeters(ctx context.Context) meters {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	m := meters{readings: map[client.NodeID]reading{}}
	if status, err := d.client.Status(ctx); err == nil {
		m.status = *status
	}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, node := range m.status.Nodes {
		asking.Go(func() {
			if state, err := d.client.Node(ctx, node.Address); err == nil {
				mu.Lock()
				defer mu.Unlock()
				m.readings[node.ID] = reading{state.CPUSeconds, host.Elapsed().Seconds()}
			}
		})
	}
	asking.Wait()
	return m
}

func costBetween(scene string, before, after meters) Cost {
	cost := Cost{Scene: scene, Leases: len(after.status.Leases), Shards: len(after.status.Shards)}
	var all []float64
	for _, node := range after.status.Nodes {
		from, read := before.readings[node.ID]
		to := after.readings[node.ID]
		if !read || to.cpuSeconds < from.cpuSeconds {
			continue
		}
		cores := (to.cpuSeconds - from.cpuSeconds) / (to.atSeconds - from.atSeconds)
		all, cost.Total = append(all, cores), cost.Total+cores
		if node.LeadsControl {
			cost.ControlLeader = cores
		} else if !node.Control {
			cost.Busiest = max(cost.Busiest, cores)
		}
	}
	if cost.Nodes = len(all); cost.Nodes > 0 {
		slices.Sort(all)
		cost.Median = all[len(all)/2]
	}
	return cost
}
