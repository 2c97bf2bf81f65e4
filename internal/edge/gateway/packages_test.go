package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
)

func TestAnOldPackageIsKnownByItsHeaders(t *testing.T) {
	const ours = "Lethe-Process: web-1|Content-Type: application/json"
	for headers, want := range map[string]memory.Version{
		"User-Agent: lethe-python":      6,
		ours:                            6,
		ours + "|Accept-Encoding: gzip": 6, // behind a proxy
		ours + "|User-Agent: python-urllib3/2.5.0":                        6,
		ours + "|User-Agent: Python/3.11 aiohttp/3.12.15":                 6,
		"User-Agent: python-urllib3/2.5.0|Content-Type: application/json": memory.StoreVersion,
		ours + "; charset=utf-8":                                          memory.StoreVersion, // a library that adds no header of its own
		ours + "|User-Agent: curl/8.5.0":                                  memory.StoreVersion,
		"Lethe-Process: web-1":                                            memory.StoreVersion,

		"Lethe-Process: app.py@web-1:4711|Content-Type: application/json|User-Agent: edge-proxy": 6,
		"Lethe-Process: lethe-cli@web-1|Content-Type: application/json|User-Agent: edge-proxy":   7,
		"Lethe-Process: 10.0.0.1:8080|Content-Type: application/json|User-Agent: curl/8.5.0":     memory.StoreVersion,
	} {
		r := &http.Request{Header: http.Header{}}
		for header := range strings.SplitSeq(headers, "|") {
			name, value, _ := strings.Cut(header, ": ")
			r.Header.Set(name, value)
		}
		if got := undeclaredStoreVersion(r); got != want {
			t.Errorf("%s counts as store version %d, want %d", headers, got, want)
		}
	}
}

func TestTheStoreFloorFencesPackages(t *testing.T) {
	t.Parallel()
	c := serve(t, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses()})
	const list, python = `{"owner": "ana"}`, "User-Agent: lethe-python"
	at := func(v memory.Version) string { return fmt.Sprint(api.HeaderStoreVersion, ": ", v) }
	c.ok(api.PathList, list)
	c.ok(api.PathList, list, python, at(memory.StoreVersion))
	c.ok(api.PathList, list, python, at(memory.StoreVersion+1))
	status := api.HTTPStatus(memory.BelowFloor)
	c.refused(status, memory.BelowFloor, api.PathList, list, python)
	c.refused(status, memory.BelowFloor, api.PathList, list, at(memory.StoreVersion-1))
	const agent, bare = "User-Agent: Go-http-client/1.1", "Content-Type: application/json"
	c.refused(status, memory.BelowFloor, api.PathList, list, agent, bare, api.HeaderProcess+": lethe-cli@web-1")
	c.ok(api.PathList, list, agent, bare, api.HeaderProcess+": web-1")
	const part = `{"owner": "ana", "scope": "namespace", "namespace": ["checkpoints", "trip", "heads"]}`
	c.refused(status, memory.BelowFloor, api.PathErase, part, python) // and is not told to say what it cannot

	const batch = `{"owner": "ana", "operations": [{"get": {"namespace": [], "key": "k"}}], "if_store_floor": %d}`
	c.ok(api.PathBatch, fmt.Sprintf(batch, memory.StoreVersion))
	c.refused(http.StatusConflict, memory.NeedsFloor, api.PathBatch, fmt.Sprintf(batch, memory.StoreVersion+1))
}

func TestAnEraseOfAPartOfAConversationMustSaySo(t *testing.T) {
	t.Parallel()
	c := serve(t, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses()})
	const inner = `"namespace": ["checkpoints", "{owner}/trip", "writes"]`
	for path, forms := range map[string][]string{
		api.PathErase: {`{"owner": "ana", "scope": "key", "key": "k", %s}`, `{"owner": "ana", "scope": "namespace", %s}`},
		api.PathBatch: {`{"owner": "ana", "operations": [{"erase": {"key": "k", %s}}]}`},
	} {
		for _, form := range forms {
			c.refused(http.StatusBadRequest, memory.InvalidRequest, path, fmt.Sprintf(form, inner))
			c.ok(path, fmt.Sprintf(form, inner+`, "part": true`))
			c.ok(path, fmt.Sprintf(form, `"namespace": ["checkpoints", "{owner}/trip"]`))
			c.ok(path, fmt.Sprintf(form, `"namespace": ["checkpoints", "model", "run-1"]`))
		}
	}
}
