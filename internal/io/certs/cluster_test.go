package certs_test

import (
	"context"
	"encoding/json"
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/certs"
)

func TestSecureCluster(t *testing.T) {
	cluster, ctx := devtest.Start(t, dev.Config{Secure: true, Gateways: 1, Shards: 1}), devtest.Context(t)
	authority, foreign := cluster.Certs("ca.crt"), t.TempDir()
	if _, err := certs.Make(foreign, nil); err != nil {
		t.Fatal(err)
	}
	put := func(options client.Options) error {
		if options.Timeout = 2 * time.Second; options.Endpoint == "" {
			options.Nodes = cluster.Addresses()
		}
		c, err := client.Dial(ctx, options)
		if err != nil {
			return err
		}
		defer c.Close()
		_, err = c.Put(ctx, client.PutRequest{Owner: "ada", Key: "k", Value: json.RawMessage("1"), Lifetime: client.Lifetime{TTL: time.Hour}})
		return err
	}
	get := func(key string) error {
		gateway, err := remote.New(remote.Options{Endpoint: cluster.Endpoint(), TLS: authority, APIKey: key})
		if err == nil {
			_, err = remote.Call[json.RawMessage](ctx, gateway, api.PathGet, &api.Name{Owner: "ada", Key: "k"})
		}
		return err
	}
	refused := func(who string, err error, code client.Code, says string) {
		t.Helper()
		if !errors.Is(err, code) || !strings.Contains(err.Error(), says) {
			t.Errorf("%s got %v, want %s about %q", who, err, code, says)
		}
	}

	// There is no open window before the first key.
	refused("an early client", put(client.Options{TLS: authority}), client.ErrUnauthenticated, "key")
	refused("an early caller of the gateway", get(""), client.ErrUnauthenticated, "key")
	key, err := cluster.NewKey(ctx)
	if err != nil {
		t.Fatal(err)
	}
	devtest.Eventually(t, func() error {
		return errors.Join(put(client.Options{TLS: authority, APIKey: key}), put(client.Options{Endpoint: cluster.Endpoint(), TLS: authority, APIKey: key}), get(key))
	})
	refused("a caller of the gateway", get(""), client.ErrUnauthenticated, "key")
	refused("a client without TLS", put(client.Options{APIKey: key}), client.ErrUnauthenticated, "TLS")
	refused("a gateway for itself", put(client.Options{TLS: cluster.Certs("gateway")}), client.ErrUnauthenticated, "key")
	refused("another cluster's node", put(client.Options{TLS: filepath.Join(foreign, "node")}), client.ErrUnavailable, "certificate")

	if _, err := cluster.Join(ctx); err != nil {
		t.Fatal(err)
	}
	gateway, err := client.Dial(ctx, client.Options{Nodes: cluster.Addresses(), TLS: cluster.Certs("gateway")})
	if err != nil {
		t.Fatal(err)
	}
	defer gateway.Close()
	_, err = gateway.JoinNode(ctx, client.Member{Address: "127.0.0.1:1", Ticket: 1})
	refused("a gateway that joins", err, client.ErrUnauthenticated, "key")
	_, err = gateway.DeclareLost(ctx, cluster.Addresses()[0], 2)
	refused("a gateway that declares a node lost", err, client.ErrUnauthenticated, "key")
}

func TestServersStayOnLoopbackUnlessTold(t *testing.T) {
	dir := t.TempDir()
	if _, err := certs.Make(dir, nil); err != nil {
		t.Fatal(err)
	}
	node := "node --id 1 --peers 1=127.0.0.1:1 --dir " + filepath.Join(dir, "data")
	for command, want := range map[string]string{
		node + " --listen 0.0.0.0:1":                                         "--insecure",
		node + " --listen :1":                                                "--insecure",
		node + " --profile-listen :1":                                        "--insecure",
		node + " --tls " + filepath.Join(dir, "gateway"):                     "this role's",
		"gateway --nodes 127.0.0.1:1 --listen :1":                            "--insecure",
		"gateway --nodes 127.0.0.1:1 --tls " + filepath.Join(dir, "node"):    "this role's",
		"gateway --nodes 127.0.0.1:1 --tls " + filepath.Join(dir, "nothing"): "lethe certs",
		"certs " + dir + " --hosts NODE.lethe.invalid":                       "neither",
	} {
		ctx, cancel := context.WithTimeout(t.Context(), devtest.Patience)
		output, err := exec.CommandContext(ctx, devtest.Binary(t), strings.Fields(command)...).CombinedOutput()
		if cancel(); err == nil || !strings.Contains(string(output), want) {
			t.Errorf("lethe %s: %v: %s", command, err, output)
		}
	}
}
