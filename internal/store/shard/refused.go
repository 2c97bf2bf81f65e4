package shard

import (
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Only the leader knows that a Proof has refused an erase. Unless the log remembers it, a repeat or a late
// copy could pass once the owner's records have changed. So a put with an impossible lifetime is logged under
// the erase's id. Every store version refuses and remembers that, and no checked request has one.
// Below store floor 4 the same served a request that was too much work.
var impossibleLifetimes = map[memory.Code]memory.Lifetime{
	memory.Conflict:       {TTL: -1},
	memory.InvalidRequest: {TTL: 1, Deadline: 1},
	memory.NeedsFloor:     {Deadline: memory.LastTime + 1},
	memory.TooLarge:       {},
}

// RefusedBody returns the body of a WriteEntry that has the log remember a refusal of a request.
// It is nil for a refusal whose repeat is judged anew.
func RefusedBody(req *wire.Request, refusal *memory.Error) []byte {
	lifetime, settles := impossibleLifetimes[refusal.Code]
	if !settles || !req.Erases() {
		return nil
	}
	refused := *req
	refused.Ops, refused.Guard = []wire.Op{{Kind: wire.Put, Lifetime: lifetime}}, nil
	return codec.Append(nil, &refused)
}

// StandsFor returns the refusal that the outcome of a RefusedBody stands for, and any other as it is.
func StandsFor(logged *memory.Error) *memory.Error {
	for code, lifetime := range impossibleLifetimes {
		switch {
		case logged == nil || *logged != *lifetime.Check():
		case code == memory.TooLarge:
			return memory.Errorf(code, "the first attempt was refused, since it was too much work; send the batch in parts, and its scans apart from its writes, under new keys")
		default:
			return memory.Errorf(code, "the first attempt was refused, since the erase's name could have meant other records; nothing was erased. "+
				"Under a new key it is judged anew")
		}
	}
	return logged
}
