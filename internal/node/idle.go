package node

import "fmt"

// CheckPlaces fails if a shard idles in the pool of jobs, where others would wait for it for ever.
// The simulator calls it whenever the loop has run dry.
func (n *Node) CheckPlaces() error {
	for _, g := range n.groups {
		if s, isShard := g.machine.(*shardGroup); isShard && s.applier.Idles() {
			return fmt.Errorf("shard %d holds or awaits a place for a job, and has no use for it", g.id)
		}
	}
	return nil
}
