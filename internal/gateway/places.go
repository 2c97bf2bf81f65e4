package gateway

import (
	"net/http"

	"github.com/lanternway/lethe/internal/api"
	"github.com/lanternway/lethe/internal/memory"
	"github.com/lanternway/lethe/internal/ration"
)

const maxRequests = 4096 // waiting for the cluster at once

var errNoPlace = memory.Errorf(memory.Overloaded,
	"this gateway has as many requests under way as it takes for one owner, for one key or in all; send fewer at once, or try again shortly")

// takePlace counts a request as several if its body is large, so that no owner has
// all the room for bodies either. Those in hand come to at most half of the places.
func (g *gateway) takePlace(r *http.Request, body any, size int) (ration.Hold, error) {
	count := 1 + int64(size)*(maxRequests/2)/g.intake.bodyBytes
	hold, ok := g.places.Take(g.ownerOf(body), keyOf(r), count)
	if !ok {
		return hold, errNoPlace
	}
	return hold, nil
}

// ownerOf returns whose memories a request is about. Those about nobody's count as
// one owner's.
func (g *gateway) ownerOf(body any) string {
	var h home
	switch body := body.(type) {
	case *api.Put:
		return body.Owner
	case *api.Get:
		return body.Owner
	case *api.List:
		return body.Owner
	case *api.Search:
		return body.Owner
	case *api.Touch:
		return body.Owner
	case *api.Batch:
		return body.Owner
	case *api.Erase:
		return body.Owner
	case *api.ListNamespaces:
		return body.Owner
	case *api.PutItem:
		h, _ = g.Templates.homeOf(body.Namespace)
	case *api.GetItem:
		h, _ = g.Templates.homeOf(body.Namespace)
	case *api.ItemName:
		h, _ = g.Templates.homeOf(body.Namespace)
	case *api.SearchItems:
		h, _ = g.Templates.homeOfPrefix(body.Prefix, false)
	case *api.ListItemNamespaces:
		h, _ = g.Templates.homeOfPrefix(body.Prefix, true)
	}
	return h.owner
}
