package shard

import (
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Store version 6 has no RefusalEntry. At its floor a leader logs an impossible put under the request's id instead.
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

// impossibleRequest returns the body of a WriteEntry that has the log remember a refusal of a request.
// It is nil for a refusal whose repeat is judged anew.
func impossibleRequest(req *wire.Request, refusal *memory.Error) []byte {
	put, settles := impossiblePuts[refusal.Code]
	if !settles {
		return nil
	}
	put.Kind = wire.Put
	refused := *req
	refused.Ops, refused.Guard = []wire.Op{put}, nil
	return codec.Append(nil, &refused)
}

// codeOfImpossiblePut returns the code that the outcome of an impossibleRequest stands for.
func codeOfImpossiblePut(logged *memory.Error) (_ memory.Code, ok bool) {
	for code, put := range impossiblePuts {
		if impossible := put.Lifetime.Check(); impossible != nil && *logged == *impossible {
			return code, true
		}
	}
	return "", false
}
