package gateway

import (
	"net/http"

	"github.com/lanternway/lethe/internal/edge/console"
)

// routeAt returns the route at a path: one of the API's, or a file of the console.
func routeAt(path string) (route, bool) {
	if found, ok := routes[path]; ok {
		return found, true
	}
	file := console.File(path)
	if file == nil {
		return nil, false
	}
	return route{http.MethodGet: func(_ *gateway, w http.ResponseWriter, r *http.Request) error {
		file(w, r)
		return nil
	}}, true
}
