package main

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
)

func TestADeleteThatWaitsIsSentOnce(t *testing.T) {
	const waiting = `{"namespace":["turns"],"state":"waiting"}`
	for last, want := range map[string]error{
		`{"policies":[],"deleting_policies":[]}`: nil,
		`{"policies":[{"namespace":["turns"],"max_ttl_seconds":60,"state":"waiting"}],"deleting_policies":[]}`: memory.Conflict,
	} {
		var deletes, looks atomic.Int32
		gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			reply := last
			switch {
			case r.URL.Path == api.PathPolicyDelete && deletes.Add(1) == 1:
				reply = waiting
			case r.URL.Path == api.PathPolicyDelete:
				reply = `{"namespace":["turns"],"state":"deleted"}`
			case looks.Add(1) == 1:
				reply = `{"policies":[],"deleting_policies":[` + waiting + `]}`
			}
			w.Header().Set("Content-Type", "application/json")
			_, _ = w.Write([]byte(reply))
		}))
		command := &PolicyDeleteCmd{PolicyFlags{Namespace: labelsFlag{labels: []string{"turns"}}, Wait: true, RemoteFlags: RemoteFlags{Endpoint: gateway.URL}}}
		if err := command.Run(t.Context()); !errors.Is(err, want) || deletes.Load() != 1 || looks.Load() != 2 {
			t.Errorf("got %v after %d deletes and %d looks at the status, want %v after 1 and 2", err, deletes.Load(), looks.Load(), want)
		}
		gateway.Close()
	}
}

func TestASlipInAPolicyIsRefused(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	term.expect(2, "lethe policy set turns --max-ttl 7 --version 2", "unit")
	term.expect(0, "lethe policy set turns --max-ttl 7d --version 2", "7d after its last write")
	term.expect(1, "lethe policy delete turn --wait", `no policy on ["turn"];`)
	term.expect(1, "lethe policy delete turns/x", "not_found")
	term.expect(0, "lethe policy delete turns --wait", "is deleted")
}
