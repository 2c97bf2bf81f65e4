package node

import (
	"encoding/binary"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/upkeep"
	"github.com/lanternway/lethe/internal/store/packed"
)

// pieces are what a digest hashes: the pairs in some spans, and then the sum of the rows, if those are not among them.
type pieces struct {
	kv.Snapshot
	node  *Node
	spans []kv.Span // that are left
	pairs []byte
	rows  *packed.Tally
}

// OpenState implements upkeep.Group.
func (g *group) OpenState() upkeep.Pieces {
	if s, isShard := g.machine.(*shardGroup); isShard && s.state.Founded() && s.state.StoreFence() >= memory.TalliedDigests {
		rows, keys := g.node.store.Tally(s.state.Range(), s.state.Time())
		return &pieces{Snapshot: keys, node: g.node, spans: slices.DeleteFunc(s.spans(keys), isOfRows), rows: rows}
	}
	state := g.machine.snapshot()
	return &pieces{Snapshot: state, node: g.node, spans: g.machine.spans(state)}
}

func isOfRows(span kv.Span) bool {
	_, ofRows := layout.RangeOfRows(span)
	return ofRows
}

func (p *pieces) Next() (piece []byte, more bool) {
	switch {
	case len(p.spans) > 0 || p.rows == nil:
		p.pairs, p.spans = p.node.readPairs(p.pairs, p.Snapshot, p.spans)
		return p.pairs, len(p.spans) > 0 || p.rows != nil
	case p.rows.Step():
		return nil, true
	}
	return binary.BigEndian.AppendUint64(nil, p.rows.Sum()), false
}
