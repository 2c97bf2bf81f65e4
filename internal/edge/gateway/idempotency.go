package gateway

import (
	"net/http"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
)

// takesIdempotencyKey holds the paths at which a repeat under a key changes nothing.
// All others refuse a key, so a new route cannot ignore one by oversight.
var takesIdempotencyKey = map[string]bool{
	// The shard remembers the key.
	api.PathPut: true, api.PathTouch: true, api.PathBatch: true, api.PathImport: true, api.PathErase: true, api.PathItems: true, pathMCP: true,
	api.PathReopen: true,

	// These read, and some clients put a key on every call.
	api.PathGet: true, api.PathList: true, api.PathSearch: true, api.PathNamespaces: true, api.PathRevisions: true, api.PathOwners: true, api.PathReceipt: true,
	api.PathItemSearch: true, api.PathItemNamespaces: true,
	api.PathStatus: true, api.PathFloorGet: true, api.PathMigrationGet: true, api.PathLocate: true,
	api.PathFloorRaises: true, api.PathFloorProof: true, api.PathFloorProofs: true,
	api.PathKeyGet: true, api.PathKeyList: true, api.PathAudit: true, api.PathBackupsGet: true, api.PathTemplatesList: true,
}

// wouldIgnoreKey reports whether a request has a key that its route cannot honour.
func wouldIgnoreKey(r *http.Request) bool {
	return len(r.Header[api.HeaderIdempotencyKey]) > 0 && r.Method != http.MethodGet && r.Method != http.MethodHead && !takesIdempotencyKey[r.URL.Path]
}

func errTakesNoKey(path string) error {
	return memory.Errorf(memory.InvalidRequest,
		"%s cannot honour an %s; send the call without one, and look at the status before you repeat it", path, api.HeaderIdempotencyKey)
}
