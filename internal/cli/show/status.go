package show

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Status writes the whole cluster.
func Status(w io.Writer, s *wire.Status) {
	line(w, "%s", s.Release.Headline)
	for _, f := range s.Release.Findings {
		line(w, "  %-4s  %s", f.Signal, f.Fact)
		line(w, "        %s", f.Advice)
	}
	fmt.Fprintln(w)
	leads, holds := map[wire.NodeID]int{}, map[wire.NodeID]int{}
	moving, converting := 0, 0
	for _, shard := range s.Shards {
		leads[shard.Leader]++
		moving += min(len(shard.MovingTo), 1)
		if shard.Converting {
			converting++
		}
		for _, node := range shard.Replicas {
			holds[node]++
		}
	}
	line(w, "Floors: app %d, store %d. %s, %d without a leader.", s.Floors.App, s.Floors.Store, Count(len(s.Shards), "shard", "shards"), leads[0])
	if s.LeaderZone != "" {
		near := 0
		for _, n := range s.Nodes {
			if n.Zone == s.LeaderZone {
				near += leads[n.ID]
			}
		}
		line(w, "The leader zone is %s, and leads %d of %s.", s.LeaderZone, near, Count(len(s.Shards), "shard", "shards"))
	}
	if first := s.Certificates; first != nil {
		line(w, "The first certificate to expire is that of %s, on %s.", first.UsedBy, first.Until.UTC().Format(time.DateOnly))
		if first.Floor != 0 {
			line(w, "Certificates from before %s are barred.", first.Floor.UTC().Format(time.RFC3339))
		}
	}
	if moving > 0 {
		line(w, "%s moving.", Count(moving, "shard is", "shards are"))
	}
	if converting > 0 {
		line(w, "Converting %d of %s from the layout of an earlier store version.", converting, Count(len(s.Shards), "shard", "shards"))
	}
	for _, raise := range s.Raises {
		Floor(w, &raise)
	}
	var nodes [][]any
	for _, n := range s.Nodes {
		nodes = append(nodes, []any{n.ID, n.Address, n.Zone, nodeState(n), n.StoreVersion, holds[n.ID], leads[n.ID], controlRole(n)})
	}
	section(w, "NODE\tADDRESS\tZONE\tSTATE\tSTORE VERSION\tSHARDS\tLEADS\tCONTROL", nodes)
	for _, n := range s.Nodes {
		switch {
		case n.FormerDisk && n.Lost:
			line(w, "Receipts wait for the last disk of node %d, and a former one. Destroy both, then run: lethe node declare-destroyed %[1]d", n.ID)
		case n.FormerDisk:
			line(w, "Receipts wait for the former disk of node %d. Destroy it, then run: lethe node declare-destroyed %[1]d", n.ID)
		case n.Lost && n.OwesPurges > 0:
			line(w, "Receipts wait for the disk of node %d. Destroy it, then run: lethe node declare-destroyed %[1]d", n.ID)
		}
	}
	section(w, "APP VERSION\tLEASES\tHELD BY", leasesByVersion(s.Leases))
	if len(s.Migrations) > 0 {
		fmt.Fprintln(w)
		Migrations(w, s.Migrations)
	}
	if len(s.Policies) > 0 {
		fmt.Fprintln(w)
		Policies(w, s.Policies)
	}
}

func nodeState(n wire.NodeStatus) string {
	switch {
	case n.Lost && n.Draining && n.Groups == 0:
		return "removed"
	case n.Lost:
		return "lost"
	case n.Sidelined && !n.Up:
		return "down, sidelined"
	case n.Sidelined:
		return "sidelined"
	case n.Up && n.Draining && n.Groups == 0:
		return "drained"
	case n.Up && n.Draining:
		return "draining"
	case n.Up && (n.DiskStalled || n.Slow != ""):
		return "slow"
	case n.Up && len(n.Behind) > 0:
		return "behind"
	case n.Up:
		return "up"
	}
	return "down"
}

func controlRole(n wire.NodeStatus) string {
	switch {
	case n.LeadsControl:
		return "leader"
	case n.Control:
		return "voter"
	}
	return "-"
}

func leasesByVersion(leases []wire.Holder) (rows [][]any) {
	const mostNamed = 3
	holders := map[memory.Version][]string{}
	for _, h := range leases {
		holders[h.Versions.App] = append(holders[h.Versions.App], h.Label())
	}
	for _, version := range slices.Sorted(maps.Keys(holders)) {
		names := holders[version]
		if len(names) > mostNamed {
			names = append(names[:mostNamed:mostNamed], "...")
		}
		rows = append(rows, []any{version, len(holders[version]), strings.Join(names, ", ")})
	}
	return rows
}

// Policy writes one policy, and what it waits for.
func Policy(w io.Writer, p *wire.PolicyStatus) {
	line(w, "The policy on %s is %s.", Namespace(p.Namespace.Labels()), p.State)
	waitingFor(w, p.WaitingFor)
	if p.MaxTTLSeconds > 0 {
		line(w, "It ends each memory there %s after its last write.", lifetime(p.MaxTTLSeconds))
	}
}

// Policies writes a table.
func Policies(w io.Writer, policies []wire.PolicyStatus) {
	if len(policies) == 0 {
		line(w, "No policies.")
		return
	}
	var rows [][]any
	for _, p := range policies {
		if p.InDoubt {
			p.State += ", in doubt"
		}
		rows = append(rows, []any{Namespace(p.Namespace.Labels()), lifetime(p.MaxTTLSeconds), p.Version, p.State})
	}
	table(w, "POLICY ON\tMAX LIFETIME\tFROM FLOOR\tSTATE", rows)
}

func lifetime(s int64) string {
	const day = 24 * 60 * 60
	if s%day == 0 {
		return fmt.Sprintf("%dd", s/day)
	}
	return seconds(float64(s))
}
