package release

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestRestoreStopsARelease(t *testing.T) {
	for state, want := range map[wire.RestoreState]wire.Signal{wire.RestoreLoading: wire.Stop, wire.Restored: wire.Go} {
		if got := Judge(&wire.Status{}, &wire.Backups{Restore: &wire.RestoreStatus{State: state}}); got.Signal != want {
			t.Errorf("%s: got %+v, want %s", state, got, want)
		}
	}
}

func TestJudge(t *testing.T) {
	type change func(*wire.Status)
	leases := func(versions ...memory.Version) change {
		return func(s *wire.Status) {
			for i, version := range versions {
				s.Leases = append(s.Leases, wire.Holder{Process: fmt.Sprint("p", i), Versions: memory.Versions{App: version}})
			}
		}
	}
	raise := func(s *wire.Status) {
		s.Raises = []wire.FloorStatus{{Fleet: memory.AppFleet, Floor: 2, Target: 3, Holdouts: s.Leases, WaitingFor: []string{"shard 1"}}}
	}
	migration := func(state wire.MigrationState, version memory.Version) change {
		return func(s *wire.Status) {
			s.Migrations = append(s.Migrations, wire.MigrationStatus{Migration: wire.Migration{Name: "m", Version: version}, State: state})
		}
	}
	stopped := func(s *wire.Status) { s.Shards[0].Leader, s.Shards[0].Replicas = 0, []wire.NodeID{1, 2} }
	down := func(s *wire.Status) { s.Nodes[1].Up = false }

	for name, c := range map[string]struct {
		changes []change
		signal  wire.Signal
		first   string // in the first finding; empty if there is none
	}{
		"at rest":           {[]change{leases(2, 2)}, wire.Go, ""},
		"rolling":           {[]change{leases(3, 2, 3)}, wire.Go, "2 of 3 leases are at app version 3"},
		"rolled":            {[]change{leases(3, 3)}, wire.Go, "`lethe floor raise 3`"},
		"nodes upgraded":    {[]change{func(s *wire.Status) { s.Nodes[0].StoreVersion, s.Nodes[1].StoreVersion = 2, 2 }}, wire.Go, "raise 2 --fleet store"},
		"below the window":  {[]change{func(s *wire.Status) { s.Nodes[0].StoreVersion, s.Nodes[1].Groups = 5, 0 }, down}, wire.Stop, "Node 2 does not."},
		"holdouts":          {[]change{leases(2, 2, 2, 2, 2), raise}, wire.Wait, "5 processes: p0, p1, p2 and 2 more."},
		"fencing":           {[]change{raise}, wire.Wait, "waits for shard 1"},
		"node down":         {[]change{leases(3), down}, wire.Wait, "Node 2 is down."},
		"slow node":         {[]change{func(s *wire.Status) { s.Nodes[1].Slow = wire.Network }}, wire.Wait, "The network of node 2 is much slower"},
		"node behind":       {[]change{func(s *wire.Status) { s.Nodes[1].Behind = []wire.GroupID{7, 8} }}, wire.Wait, "Node 2 is behind, so 2 shards have"},
		"empty node down":   {[]change{down, func(s *wire.Status) { s.Nodes[1].Groups = 0 }}, wire.Go, ""},
		"no leader":         {[]change{raise, func(s *wire.Status) { s.Shards[0].Leader = 0 }}, wire.Stop, "Shard 7 has no leader."},
		"no majority":       {[]change{stopped, down}, wire.Stop, "Shard 7 has no leader, and waits for node 2."},
		"rejoin":            {[]change{stopped, func(s *wire.Status) { s.Nodes[0].Awaits = []wire.NodeID{2, 9} }}, wire.Stop, "declare-lost"},
		"preparing":         {[]change{migration(wire.Preparing, 3)}, wire.Wait, "is preparing"},
		"moving":            {[]change{migration(wire.Moving, 3)}, wire.Go, "both names work"},
		"paused":            {[]change{migration(wire.Moving, 3), func(s *wire.Status) { s.Migrations[0].Paused = true }}, wire.Wait, "paused"},
		"moved":             {[]change{migration(wire.Moved, 3)}, wire.Go, "Raise the floor to 3"},
		"moved and fenced":  {[]change{migration(wire.Moved, 2)}, wire.Go, "migrate commit"},
		"rolling back":      {[]change{migration(wire.RollingBack, 3)}, wire.Wait, "is rolling back"},
		"rolled back":       {[]change{migration(wire.RolledBack, 3)}, wire.Go, "Start it again"},
		"missing evidence":  {[]change{migration(wire.Moved, 3), func(s *wire.Status) { s.Migrations[0].Gap = &wire.Gap{Shard: 7} }}, wire.Stop, "shard 7 lacks"},
		"collision":         {[]change{migration(wire.Refused, 3)}, wire.Stop, "was refused"},
		"an old collision":  {[]change{migration(wire.Refused, 2)}, wire.Go, ""},
		"collision, mended": {[]change{migration(wire.Refused, 3), migration(wire.Counted, 3)}, wire.Go, ""},
	} {
		status := &wire.Status{
			Floors: memory.Versions{App: 2, Store: 1},
			Nodes:  []wire.NodeStatus{{ID: 1, Up: true, Groups: 1, StoreVersion: 1}, {ID: 2, Up: true, Groups: 1, StoreVersion: 1}},
			Shards: []wire.ShardStatus{{ID: 7, Leader: 1}},
		}
		for _, change := range c.changes {
			change(status)
		}
		got, first := Judge(status, &wire.Backups{}), ""
		if len(got.Findings) > 0 {
			first = got.Findings[0].Fact + got.Findings[0].Advice
		}
		if got.Signal != c.signal || !strings.Contains(first, c.first) || c.first == "" && first != "" {
			t.Errorf("%s: got %+v, want %s and %q", name, got, c.signal, c.first)
		}
	}
}
