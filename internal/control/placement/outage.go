package placement

import (
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A zone that is out most likely returns with its disks. To rebuild it elsewhere would copy a third of
// all data, onto nodes that have just taken over its load. So its shards wait for it, but not for ever.
// outageFactor times ReplaceAfter is a day by default.
const outageFactor = 288

// An outage is a time in which most of a zone's nodes are down.
type outage struct{ began, lasted time.Duration }

// awaitedZones returns those whose silent nodes keep their shards. The nodes of a zone
// come back one by one, so the last get ReplaceAfter from when most are up again.
func (t *Trends) awaitedZones(facts Facts, now time.Duration) map[string]bool {
	if t.outages == nil {
		t.outages = map[string]outage{}
	}
	for zone := range zonesOut(facts) {
		o, known := t.outages[zone]
		if !known {
			o.began = now
		}
		t.outages[zone] = outage{o.began, now - o.began}
	}
	awaited := map[string]bool{}
	for zone, o := range t.outages {
		if now > o.began+o.lasted+facts.ReplaceAfter {
			delete(t.outages, zone)
		} else if o.lasted/outageFactor < facts.ReplaceAfter {
			awaited[zone] = true
		}
	}
	return awaited
}

// zonesOut returns the zones in which most of the nodes with shards are down, and at least two.
func zonesOut(facts Facts) map[string]bool {
	holders := map[wire.NodeID]bool{}
	for i := range facts.Map.Shards {
		for _, id := range facts.Map.Shards[i].Replicas {
			holders[id] = true
		}
	}
	all, down := map[string]int{}, map[string]int{}
	for _, m := range facts.Map.Members {
		if !holders[m.ID] || m.Lost || m.Draining {
			continue
		}
		all[m.Zone]++
		if up, _ := facts.Health(m.ID); !up {
			down[m.Zone]++
		}
	}
	out := map[string]bool{}
	for zone, count := range down {
		if len(all) > 1 && count >= 2 && 2*count > all[zone] {
			out[zone] = true
		}
	}
	return out
}

// awaits reports whether a shard keeps a silent holder for its zone's sake. The control group is small, and does not.
func (p *plan) awaits(g *group, n *node) bool {
	leaves := n.Lost || n.Draining
	return p.AwaitedZones[n.Zone] && g.ID != wire.ControlGroup && g.held.has(n) && !leaves
}
