package gateway

import (
	"errors"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
)

// The Python and TypeScript packages keep promises of their own, such as a run's guard and the layout of a
// conversation. So they are in the store fleet, and the gateway holds a lease at their store version.

// The last store versions at which a package, and the lethe binary, did not send it.
const (
	lastUndeclared       = memory.WholeVersion
	lastUndeclaredBinary = memory.CertainVersion
)

// undeclaredStoreVersion knows those by their headers. Any other caller is never fenced.
func undeclaredStoreVersion(r *http.Request) memory.Version {
	switch {
	case isUndeclaredPackage(r):
		return lastUndeclared
	case isFromBinary(r):
		return lastUndeclaredBinary
	}
	return memory.StoreVersion
}

// isFromBinary goes by the name that the command line and `lethe mcp` have always given their process.
func isFromBinary(r *http.Request) bool {
	return strings.HasPrefix(r.Header.Get(api.HeaderProcess), "lethe-cli@")
}

func isFromPackage(r *http.Request) bool {
	return r.Header[api.HeaderStoreVersion] != nil || isUndeclaredPackage(r)
}

// isUndeclaredPackage goes only by what a proxy passes on as it is. Every package has named its process, and sent a bare
// content type. TypeScript's had no user agent, and before store version 5 Python's had that of urllib3 or aiohttp.
// Behind a proxy that sets the user agent, only the name that they give a process by default is left.
func isUndeclaredPackage(r *http.Request) bool {
	agent := r.UserAgent()
	if agent == "lethe-python" {
		return true
	}
	if r.Header[api.HeaderProcess] == nil || r.Header.Get("Content-Type") != "application/json" {
		return false
	}
	hasTheirAgent := agent == "" || strings.HasPrefix(agent, "python-urllib3/") || strings.Contains(agent, " aiohttp/")
	return hasTheirAgent || defaultProcessName.MatchString(r.Header.Get(api.HeaderProcess))
}

// defaultProcessName is program@host:pid.
var defaultProcessName = regexp.MustCompile(`@[^@:]+:\d+$`)

// isOldForgetAll knows the forget_all_memories of a `lethe mcp` before store version 7, which means to clear its owner
// and would now close them. Such a binary declares no store version, but only `lethe mcp` dates its writes,
// and from version 7 on it says that it does not close. Before version 5 no command sent a timeout.
func isOldForgetAll(r *http.Request, body any) bool {
	erase, ok := body.(*api.Erase)
	if !ok || erase.Scope != api.OwnerScope || erase.Close != nil {
		return false
	}
	mayBeMCP := r.Header[api.HeaderNotAfter] != nil || r.Header[api.HeaderTimeout] == nil
	return mayBeMCP && isFromBinary(r)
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
	return memory.Errorf(memory.BelowFloor, "%s. That is the version of its Python or TypeScript package, or of its lethe binary: install version 0.%d. "+
		"Any other caller must send a User-Agent of its own, and not that of urllib3 or aiohttp, and no Lethe-Process like program@host:pid", message, memory.StoreVersion)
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
