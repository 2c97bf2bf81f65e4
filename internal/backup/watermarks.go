package backup

import (
	"fmt"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// By its increments alone, a range that is idle looks like one whose writes never arrived. So each node keeps
// saying at the target for how long its shards have had nothing more to send, and a restore claims only what
// that proves. Whatever stalls, or is lost or misled, can only make its claim earlier.

// WatermarksEvery is how often a node renews its own.
const WatermarksEvery = 2 * time.Second

// A Watermark says that a range's changes up to the logged time Sent hold every write that was confirmed before Until.
// It stays true for ever, so it may arrive late, or at any copy of the target.
type Watermark struct {
	Range   wire.Range  `json:"range"`
	Repairs uint64      `json:"repairs,omitzero"` // that its shard had had
	Sent    memory.Time `json:"sent"`
	Until   memory.Time `json:"until"`
}

const watermarksFormat = "watermarks-%d" // the node

// PutWatermarks replaces those of a node.
func PutWatermarks(b Bucket, stream uint64, node wire.NodeID, marks []Watermark) error {
	if err := checkOwner(b, stream); err != nil {
		return err
	}
	return putJSON(b, streamPrefix(stream)+fmt.Sprintf(watermarksFormat, node), marks)
}

// readWatermarks returns those of all nodes. A damaged object proves nothing.
func readWatermarks(b Bucket, stream uint64) (all []Watermark, _ error) {
	var names []string
	err := eachNamed(b, streamPrefix(stream), func(name string) error {
		if parses(name, watermarksFormat, new(wire.NodeID)) {
			names = append(names, streamPrefix(stream)+name)
		}
		return nil
	})
	if err != nil || len(names) == 0 {
		return nil, err
	}
	objects, err := b.Get(names...)
	for i, object := range objects {
		var marks []Watermark
		if unpackJSON(names[i], object, &marks) == nil {
			all = append(all, marks...)
		}
	}
	return all, err
}
