package main

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
)

func TestAWithdrawalThatItsRaiseOvertakesFails(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reply := `{"fleet":"app","floor":1,"target":4}`
		if r.URL.Path == api.PathFloorWithdraw {
			reply = `{"fleet":"app","floor":4,"target":4}`
		}
		w.Header().Set("Content-Type", "application/json")
		_, _ = w.Write([]byte(reply))
	}))
	defer gateway.Close()
	command := &FloorWithdrawCmd{FleetFlags{Fleet: "app", RemoteFlags: RemoteFlags{Endpoint: gateway.URL}}}
	if err := command.Run(t.Context()); !errors.Is(err, memory.Conflict) {
		t.Errorf("got %v, want a conflict", err)
	}
}
