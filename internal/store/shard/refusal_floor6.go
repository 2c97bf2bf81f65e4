package shard

import (
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Only the leader knows that a Proof or a Screen has refused a request. Unless the log remembers it, a repeat or a
// late copy could pass once the state has changed. So an impossible put is logged under the request's id.
// Every store version refuses and remembers that, and no checked request has such a lifetime.
var impossiblePuts = map[memory.Code]wire.Op{
	memory.Conflict:       {Lifetime: memory.Lifetime{TTL: -1}},
	memory.InvalidRequest: {Lifetime: memory.Lifetime{TTL: 1, Deadline: 1}},
	memory.NeedsFloor:     {Lifetime: memory.Lifetime{Deadline: memory.LastTime + 1}},
	memory.TooLarge:       {},
	memory.StaleEpoch:     staleForSure(wire.Op{Lifetime: memory.Lifetime{TTL: time.Microsecond}}),
}

// staleForSure is for a put that follows an erase, so the first condition fails. The second would in any case.
func staleForSure(put wire.Op) wire.Op {
	put.IfEpoch, put.IfOwnerID = new(uint64), new(memory.Hash)
	return put
}

// RefusedBody returns the body of a WriteEntry that has the log remember a refusal of a request.
// It is nil for a refusal whose repeat is judged anew.
func RefusedBody(req *wire.Request, refusal *memory.Error) []byte {
	put, settles := impossiblePuts[refusal.Code]
	if !settles {
		return nil
	}
	put.Kind = wire.Put
	refused := *req
	refused.Ops, refused.Guard = []wire.Op{put}, nil
	return codec.Append(nil, &refused)
}

// StandsFor returns the refusal that the outcome of a RefusedBody stands for, and any other as it is.
func StandsFor(logged *memory.Error) *memory.Error {
	if logged == nil {
		return nil
	}
	for code, put := range impossiblePuts {
		if impossible := put.Lifetime.Check(); impossible != nil && *logged == *impossible {
			return memory.Errorf(code, "the first attempt was refused, and has changed nothing; send it under a new idempotency key to have it judged anew, and to learn the cause")
		}
	}
	return logged
}
