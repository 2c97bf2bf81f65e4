package shard

import (
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	// To weigh a record is to read it. After so much, the other touches count as the largest.
	weighedBytes = 1 << 20
	// About what a touch writes beside its record's content, and the name that the request carries.
	touchBytes = 256
)

// WeighTouches returns about the most that a request's touches would write now. The reader goes with the State.
func (s *State) WeighTouches(r packed.Reader, req *wire.Request) (bytes int) {
	if !s.MayLookAt(req.Owner) {
		return req.MostRewritten()
	}
	v := barrier.Read(r, &s.rules.barrier, s.time, 0)
	o := v.Owner(s.Place(req.Owner))
	for i := range req.Ops {
		switch op := &req.Ops[i]; {
		case op.Kind != wire.Touch:
		case bytes > weighedBytes:
			bytes += wire.MostTouched
		default:
			bytes += touchBytes
			if row := find(o, nameOf(req, op)); row != nil {
				bytes += o.ContentBytes(row)
			}
		}
	}
	if v.Err() != nil {
		return req.MostRewritten()
	}
	return bytes
}
