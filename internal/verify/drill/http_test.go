package drill

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/verify/workload"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAWorkerClearsAnOwnerThroughAGatewayOfStoreVersion6(t *testing.T) {
	old := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		if body, _ := io.ReadAll(r.Body); bytes.Contains(body, []byte(`"close"`)) {
			w.WriteHeader(http.StatusBadRequest)
			fmt.Fprint(w, `{"error": {"code": "invalid_request", "message": "the body has an unknown field \"close\"; its fields are owner, scope, namespace, key"}}`)
			return
		}
		fmt.Fprint(w, `{"receipt": "r", "epoch": 3}`)
	}))
	defer old.Close()
	gateway, err := remote.New(remote.Options{Endpoint: old.URL, Version: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer gateway.Close()

	clearing := &workload.Call{ID: "once", Owner: "ana", Ops: []wire.Op{{Kind: wire.EraseOwner}}}
	results, err := overHTTP{gateway}.send(t.Context(), clearing, func() {})
	if err != nil || len(results) != 1 || results[0].Epoch != 3 {
		t.Errorf("got %+v, %v", results, err)
	}
}
