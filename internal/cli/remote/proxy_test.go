package remote_test

import (
	"bytes"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/edge/api"
)

// repeatingProxy sends each request twice, the first time at app version 2. It offers HTTP/2.
func repeatingProxy(t *testing.T, gateway string) remote.Options {
	target, _ := url.Parse(gateway)
	forward := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		first := r.Clone(r.Context())
		first.Header.Set(api.HeaderVersion, "2")
		first.Body, r.Body = io.NopCloser(bytes.NewReader(body)), io.NopCloser(bytes.NewReader(body))
		forward.ServeHTTP(httptest.NewRecorder(), first)
		forward.ServeHTTP(w, r)
	}))
	proxy.EnableHTTP2 = true
	proxy.StartTLS()
	t.Cleanup(proxy.Close)
	authority := filepath.Join(t.TempDir(), "ca.crt")
	if err := os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	return remote.Options{Endpoint: proxy.URL, TLS: authority}
}

func TestAWriteThatAProxyRepeatsIsNotSaidToHaveFailed(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{Nodes: 1, Shards: 1, Gateways: 1})
	if _, err := devtest.Dial(t, cluster, client.Options{Version: 2}).RaiseFloor(devtest.Context(t), memory.AppFleet, 2, true); err != nil {
		t.Fatal(err)
	}
	put := func(options remote.Options, version memory.Version, key string) error {
		options.Version = version
		g, err := remote.New(options)
		if err != nil {
			t.Fatal(err)
		}
		defer g.Close()
		var body api.Put
		if err := json.Unmarshal([]byte(`{"owner": "ana", "key": "`+key+`", "value": 1, "ttl_seconds": 60, "if_revision": 0}`), &body); err != nil {
			t.Fatal(err)
		}
		return g.Send(devtest.Context(t), remote.NewRequest(api.PathPut, &body), func([]byte) error { return nil })
	}
	direct := remote.Options{Endpoint: cluster.Gateways[0].URL()}
	proxied := repeatingProxy(t, direct.Endpoint)
	devtest.Eventually(t, func() error {
		if code := memory.CodeOf(put(direct, 1, "a")); code != memory.BelowFloor {
			return fmt.Errorf("without a proxy, a put below the floor gets %q", string(code))
		}
		return nil
	})
	if err := put(proxied, 1, "b"); memory.CodeOf(err) != memory.OutcomeUnknown {
		t.Errorf("a put whose second copy is refused gets %v", err)
	}
	if err := put(proxied, 2, "c"); err != nil {
		t.Errorf("a put whose copies both reach the shard gets %v", err)
	}
}
