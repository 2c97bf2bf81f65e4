package main

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/certs"
	"github.com/lanternway/lethe/internal/verify/longtest"
)

func TestANodeLendsItsGatewaysCallersNoStanding(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{Nodes: 1, GatewaysInNodes: true, Secure: true})
	bundle, err := certs.Load(cluster.Certs("ca.crt"))
	if err != nil {
		t.Fatal(err)
	}
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: bundle.ToGateways()}}
	expect := func(want string, headers ...string) {
		for path, body := range map[string]string{api.PathPut: `{"owner": "ada", "key": "k", "value": 1, "ttl_seconds": 60}`, api.PathGet: `{"owner": "ada", "key": "k"}`} {
			if reply := request(t, web, http.MethodPost, cluster.Endpoint()+path, body, headers...); !strings.Contains(reply, want) {
				t.Errorf("%s gets %s, want %s", path, reply, want)
			}
		}
	}
	expect("unauthenticated")
	key, err := cluster.NewKey(devtest.Context(t))
	if err != nil {
		t.Fatal(err)
	}
	expect("unauthenticated")
	expect("epoch", "X-Api-Key: "+key)
}

func TestABarredGatewayInsideANodeIsNotReady(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{Nodes: 1, GatewaysInNodes: true, Secure: true})
	bundle, err := certs.Load(cluster.Certs("ca.crt"))
	if err != nil {
		t.Fatal(err)
	}
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: bundle.ToGateways()}}
	term := &terminal{t, cluster, t.TempDir()}
	await := func(what string, answer func() string) {
		t.Helper()
		for ctx := devtest.Context(t); !strings.Contains(answer(), what); time.Sleep(100 * time.Millisecond) {
			if ctx.Err() != nil {
				t.Fatalf("the answer is %s, want %s", answer(), what)
			}
		}
	}
	readiness := func() string { return request(t, web, http.MethodGet, cluster.Endpoint()+"/readyz", "") }
	raise := func(flags ...string) func() string {
		return func() string {
			args := []string{"certs", "floor", "renewed", "--tls", "renewed/node", "--nodes", cluster.Addresses()[0]}
			result := term.exec("", devtest.Binary(t), append(args, flags...)...)
			return result.stdout + result.stderr
		}
	}

	time.Sleep(time.Second) // certificates are dated to the second
	term.expect(0, fmt.Sprintf("cp -r %s renewed && %s certs renewed && cp -r renewed/node %[1]s", cluster.Certs(""), devtest.Binary(t)))
	await("a gateway on", raise())
	await("are barred", raise("--evict"))
	await("has barred it", readiness)
	term.expect(0, "cp -r renewed/gateway "+cluster.Certs(""))
	await(`"ok":true`, readiness)
}

func TestANodeKeepsItsGatewayWithinItsMemory(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	servesBesideStalledClients(t, devtest.Start(t, dev.Config{Nodes: 1, Shards: 1, GatewaysInNodes: true}), 512)
}

func TestAStalledCallerDoesNotHoldUpANodesStop(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{Nodes: 1, Shards: 1, GatewaysInNodes: true})
	caller, err := net.Dial("tcp", strings.TrimPrefix(cluster.Endpoint(), "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer caller.Close()
	fmt.Fprintf(caller, "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: 99\r\nExpect: 100-continue\r\n\r\n", api.PathPut)
	if line, err := bufio.NewReader(caller).ReadString('\n'); !strings.Contains(line, "100 Continue") {
		t.Fatalf("the gateway does not wait for the body: %q, %v", line, err)
	}
	if err := cluster.Nodes[0].Stop(); err != nil {
		t.Errorf("the node had to be killed: %v", err)
	}
}

func TestANodeRefusesAGatewayThatItCannotRunAsTold(t *testing.T) {
	const near, far = "127.0.0.1:0", "0.0.0.0:0"
	for _, c := range []struct {
		flags    nodeGatewayFlags
		node     listenFlags
		memoryMB int64
		want     string
	}{
		{nodeGatewayFlags{Serving: servingFlags{AllowHost: []string{"a"}}}, listenFlags{}, 1024, "only with --gateway-listen"},
		{nodeGatewayFlags{GatewayListen: near}, listenFlags{TLS: "node"}, 1024, "--gateway-tls"},
		{nodeGatewayFlags{GatewayListen: near}, listenFlags{}, 511, "at least 512"},
		{nodeGatewayFlags{GatewayListen: far}, listenFlags{}, 1024, "not on loopback"},
	} {
		if _, err := c.flags.runner(c.node, c.memoryMB); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v gets %v", c, err)
		}
	}
}
