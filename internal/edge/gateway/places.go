package gateway

import (
	"cmp"
	"net/http"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/httpserver"
	"github.com/lanternway/lethe/internal/io/ration"
	"github.com/lanternway/lethe/internal/wire"
)

const maxRequests = 4096 // waiting for the cluster at once

var errNoPlace = memory.Errorf(memory.Overloaded,
	"this gateway has as many requests under way as it takes for one owner, for one key or in all; send fewer at once, or try again shortly")

// takePlace counts a request as several if it is large, in bytes or in operations, so that no owner has
// all the room for bodies either. Those in hand come to at most half of the places.
// A key's requests about nobody's memories count as one owner's.
func (g *gateway) takePlace(r *http.Request, owner string, size int) (ration.Hold, error) {
	count := 1 + int64(size)*(maxRequests/2)/httpserver.BodyBytes(g.MemoryBytes)
	credential := wire.ParseCredential(keyOf(r)) // its text has many spellings
	key := string(credential.ID())
	hold, ok := g.places.Take(cmp.Or(owner, key), key, count)
	if !ok {
		return hold, errNoPlace
	}
	return hold, nil
}
