package gateway

import (
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
)

// The Python and TypeScript packages keep promises of their own, such as a run's guard and the layout of a
// conversation. So they are in the store fleet, and the gateway holds a lease at their store version.

// lastUndeclared is the last store version whose packages did not send it. All of those count as that one.
const lastUndeclared = memory.WholeVersion

// undeclaredStoreVersion knows such a package by its headers. Any other caller is never fenced.
func undeclaredStoreVersion(r *http.Request) memory.Version {
	if r.UserAgent() == "lethe-python" || isTypeScriptPackage(r.Header) {
		return lastUndeclared
	}
	return memory.StoreVersion
}

func isFromPackage(r *http.Request) bool {
	return r.Header[api.HeaderStoreVersion] != nil || undeclaredStoreVersion(r) == lastUndeclared
}

// isTypeScriptPackage looks for a package that gave no name. It always sent two optional headers
// of ours and a bare content type, and none of the headers that HTTP libraries add by themselves.
func isTypeScriptPackage(h http.Header) bool {
	hasOurs := h[api.HeaderProcess] != nil && h[api.HeaderTimeout] != nil
	connection := h.Get("Connection")
	ownConnection := connection == "" || strings.Contains(connection, "lethe-direct")
	ownType := h.Get("Content-Type") == "application/json"
	ofLibrary := h["User-Agent"] != nil || h["Accept"] != nil || h["Accept-Encoding"] != nil
	return hasOurs && ownConnection && ownType && !ofLibrary
}

// explainOldPackage returns nil unless the store floor has refused the caller's package.
func (c *call) explainOldPackage(err error) error {
	if c.storeVersion >= memory.StoreVersion || !errors.Is(err, memory.BelowFloor) {
		return nil
	}
	message := refusalOf(err).Message
	if !strings.Contains(message, "store version") { // the app floor has refused it
		return nil
	}
	return memory.Errorf(memory.BelowFloor, "%s. That is the version of its Python or TypeScript package: install version 0.%d. "+
		"A caller that uses neither package must send a User-Agent of its own", message, memory.StoreVersion)
}

// saysPart reports whether each erase of a part of a conversation in a request's body says so.
func saysPart(body any) bool {
	switch body := body.(type) {
	case *api.Erase:
		return body.Part
	case *api.Batch:
		return !slices.ContainsFunc(body.Operations, func(op api.Operation) bool {
			return op.Erase != nil && !op.Erase.Part && memory.NewNamespace(op.Erase.Namespace...).InsideConversation()
		})
	}
	return false
}
