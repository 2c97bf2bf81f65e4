package main

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
)

func TestACommandThatGotPartOfTheWayIsNotRefused(t *testing.T) {
	refuse := func(w http.ResponseWriter) {
		http.Error(w, `{"error":{"code":"unauthenticated","message":"revoked"}}`, http.StatusUnauthorized)
	}
	for name, c := range map[string]struct {
		raise func(http.ResponseWriter)
		want  memory.Code
	}{
		"the first step is refused": {refuse, memory.Unauthenticated},
		"the gateway dies":          {func(http.ResponseWriter) { panic(http.ErrAbortHandler) }, memory.OutcomeUnknown},
		"a later step is refused": {func(w http.ResponseWriter) {
			w.Header().Set("Content-Type", "application/json")
			_, _ = w.Write([]byte(`{"fleet":"app","state":"draining","floor":1,"target":2}`))
		}, memory.OutcomeUnknown},
	} {
		gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == api.PathFloorRaise {
				c.raise(w)
			} else {
				refuse(w)
			}
		}))
		raise := &FloorRaiseCmd{Version: 2, Wait: true, FleetFlags: FleetFlags{Fleet: memory.AppFleet, RemoteFlags: RemoteFlags{Endpoint: gateway.URL}}}
		if err := raise.Run(t.Context()); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %s", name, err, c.want)
		}
		gateway.Close()
	}
}
