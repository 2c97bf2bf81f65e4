package metrics_test

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/wire"
)

func awaitProbe(t *testing.T, p *dev.Process, path string, status int, text string) {
	t.Helper()
	devtest.Eventually(t, func() error {
		address := regexp.MustCompile(`serving metrics" address=(\S+)`).FindStringSubmatch(p.Output())
		if address == nil {
			return fmt.Errorf("%s serves no probes", p.Name)
		}
		response, err := http.Get("http://" + address[1] + path)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if response.StatusCode != status || !strings.Contains(string(body), text) {
			return fmt.Errorf("%s answers %s with %d %s", p.Name, path, response.StatusCode, body)
		}
		return err
	})
}

// A node in a new pod has no witness. It has a majority, yet must wait for the third.
func TestANodeThatWaitsIsAliveButNotReady(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{NodeArgs: func(wire.NodeID) []string { return []string{"--metrics-listen=127.0.0.1:0"} }})
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	allReady := func() {
		for _, p := range cluster.Nodes {
			awaitProbe(t, p, "/readyz", http.StatusOK, "ok")
		}
	}
	stays, replaced, away := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	allReady()

	away.Kill()
	replaced.Kill()
	must(replaced.ForgetWitness())
	must(replaced.Start())
	awaitProbe(t, replaced, "/readyz", http.StatusServiceUnavailable, "waits for nodes [3]")
	awaitProbe(t, stays, "/readyz", http.StatusServiceUnavailable, "no leader")
	awaitProbe(t, replaced, "/healthz", http.StatusOK, "ok")
	awaitProbe(t, stays, "/healthz", http.StatusOK, "ok")

	must(away.Start())
	allReady()
}
