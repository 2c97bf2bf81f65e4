package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/certs"
	"github.com/lanternway/lethe/internal/io/ration"
	"github.com/lanternway/lethe/internal/io/transport"
	"github.com/lanternway/lethe/internal/wire"
)

// moreThanFit is more connections than a small node or gateway takes, and more calls than any gateway.
const moreThanFit = 4500

var newcomers = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// keepBusy has many clients send the same bytes several times a second, until the test ends.
func keepBusy(t *testing.T, address string, data []byte) {
	for range moreThanFit {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		go func() {
			for ; err == nil; time.Sleep(400 * time.Millisecond) {
				_, err = conn.Write(data)
			}
		}()
	}
}

func keyWithAllRoles(t *testing.T, cluster *dev.Cluster, name, madeWith string) string {
	key, _, err := devtest.Dial(t, cluster, client.Options{APIKey: madeWith}).CreateKey(devtest.Context(t), client.KeySpec{Name: name, Roles: wire.Roles})
	if err != nil {
		t.Fatal(err)
	}
	return key
}

func TestOneKeysConnectionsKeepOutNoOtherKey(t *testing.T) {
	cluster := startSmall(t)
	quiet := keyWithAllRoles(t, cluster, "quiet", "")
	noisy := keyWithAllRoles(t, cluster, "noisy", quiet)
	keepBusy(t, strings.TrimPrefix(cluster.Endpoint(), "http://"), []byte("GET /v1/nodes HTTP/1.1\r\nHost: localhost\r\nX-Api-Key: "+noisy+"\r\n\r\n"))
	for range 100 {
		// Each stays, or the next would take the place that it leaves.
		newcomer := &http.Client{Transport: new(http.Transport)}
		t.Cleanup(newcomer.CloseIdleConnections)
		if reply := request(t, newcomer, http.MethodPost, cluster.Endpoint()+api.PathList, `{"owner": "ada"}`, "X-Api-Key: "+quiet); !gjson.Get(reply, "memories").Exists() {
			t.Fatalf("the other key is kept out: %s", reply)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func TestOneKeysConnectionsToANodeKeepOutNoOtherKey(t *testing.T) {
	const memoryMB = 128
	cluster := devtest.Start(t, dev.Config{Nodes: 1, Shards: 1, Secure: true})
	trust, err := certs.Load(cluster.Certs("ca.crt"))
	if err != nil {
		t.Fatal(err)
	}
	// caller returns a function that opens a connection with a new key, and keeps it busy. That returns the outcome of the first call.
	caller := func() func() error {
		key, err := cluster.NewKey(devtest.Context(t))
		if err != nil {
			t.Fatal(err)
		}
		frame := wire.Keyed(new(wire.ParseCredential(key)), wire.JSONFrame(wire.NodeFrame, wire.NodeCall{}))
		return func() error {
			pool, done := transport.NewPool(), make(chan error, 1)
			t.Cleanup(pool.Close)
			pool.TLS = trust.ToNodes()
			pool.Call(cluster.Nodes[0].Address, frame, func(_ []byte, err error) { done <- err })
			go func() {
				for ; t.Context().Err() == nil; time.Sleep(400 * time.Millisecond) {
					pool.Call(cluster.Nodes[0].Address, frame, func([]byte, error) {})
				}
			}()
			return <-done
		}
	}
	quiet, noisy := caller(), caller()
	for range memoryMB << 20 / ration.TLSConnectionBytes * 5 / 4 {
		_ = noisy()
	}
	for range 50 {
		devtest.Eventually(t, quiet) // the other key dials again, and may have the open places for a moment
	}
}

func TestCallersWithoutAKeyKeepOutNoneWhoHasOne(t *testing.T) {
	cluster := startSmall(t)
	key := keyWithAllRoles(t, cluster, "root", "")
	t.Run("gateway", func(t *testing.T) {
		keepBusy(t, strings.TrimPrefix(cluster.Endpoint(), "http://"), []byte("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"))
		for range 5 { // the first may pass those that have yet to be accepted
			if reply := request(t, newcomers, http.MethodPost, cluster.Endpoint()+api.PathList, `{"owner": "ada"}`, "X-Api-Key: "+key); !gjson.Get(reply, "memories").Exists() {
				t.Fatal(reply)
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
	t.Run("node", func(t *testing.T) {
		keepBusy(t, cluster.Nodes[0].Address, framed(1, 0, []byte{byte(wire.DataFrame)}))
		call := append(wire.AppendKey(nil, new(wire.ParseCredential(key))), wire.JSONFrame(wire.NodeFrame, wire.NodeCall{})...)
		for range 20 {
			newcomer, done := transport.NewPool(), make(chan error, 1)
			t.Cleanup(newcomer.Close)
			newcomer.Call(cluster.Nodes[0].Address, call, func(_ []byte, err error) { done <- err })
			if err := <-done; err != nil {
				t.Fatal(err)
			}
		}
	})
}

// keepComing has more silent clients than fit with TLS connect anew whenever they are put out. It returns once each has been.
func keepComing(t *testing.T, address string) {
	var callers, neverPutOut sync.WaitGroup
	t.Cleanup(callers.Wait)
	for range 3 * smallMachineMB << 20 / ration.TLSConnectionBytes / 2 {
		neverPutOut.Add(1)
		putOut := sync.OnceFunc(neverPutOut.Done)
		callers.Go(func() {
			for ctx := t.Context(); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				if conn, err := new(net.Dialer).DialContext(ctx, "tcp", address); err == nil {
					forget := context.AfterFunc(ctx, func() { conn.Close() })
					_, _ = io.Copy(io.Discard, conn)
					forget()
					conn.Close()
				}
				putOut()
			}
		})
	}
	neverPutOut.Wait()
}

func TestCallersWithoutAKeyWhoKeepComingKeepNobodyFromAHandshake(t *testing.T) {
	budget := []string{fmt.Sprint("--memory-mb=", smallMachineMB)}
	cluster := devtest.Start(t, dev.Config{Nodes: 1, Shards: 1, Gateways: 1, Secure: true, GatewayArgs: budget, NodeArgs: func(wire.NodeID) []string { return budget }})
	key, noKey := cluster.NewKey(devtest.Context(t))
	trust, noTrust := certs.Load(cluster.Certs("ca.crt"))
	if err := errors.Join(noKey, noTrust); err != nil {
		t.Fatal(err)
	}
	t.Run("gateway", func(t *testing.T) {
		keepComing(t, cluster.Gateways[0].Address)
		newcomer := &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: trust.ToGateways()}}
		for range 3 {
			devtest.Eventually(t, func() error { // on a busy machine, a handshake may outlast its second
				if reply := request(t, newcomer, http.MethodPost, cluster.Endpoint()+api.PathList, `{"owner": "ada"}`, "X-Api-Key: "+key); !gjson.Get(reply, "memories").Exists() {
					return errors.New(reply)
				}
				return nil
			})
		}
	})
	t.Run("node", func(t *testing.T) {
		keepComing(t, cluster.Nodes[0].Address)
		for range 3 {
			devtest.Dial(t, cluster, client.Options{APIKey: key, TLS: cluster.Certs("ca.crt")})
		}
	})
}

func TestARushOfCallsToDeadShardsKeepsOutNoneToAHealthyOne(t *testing.T) {
	for name, memoryMB := range map[string]int{"places run out": 1024, "connections run out": smallMachineMB} {
		t.Run(name, func(t *testing.T) {
			cluster := devtest.Start(t, dev.Config{Nodes: 5, Gateways: 1, GatewayArgs: []string{fmt.Sprint("--memory-mb=", memoryMB)}})
			dead, healthy := killAMajority(t, cluster)
			serves := func(headers ...string) error {
				if reply := request(t, newcomers, http.MethodPost, cluster.Endpoint()+api.PathList, healthy, headers...); !gjson.Get(reply, "memories").Exists() {
					return errors.New(reply)
				}
				return nil
			}
			devtest.Eventually(t, func() error { return serves() })
			for i := range moreThanFit {
				body := dead[i%len(dead)]
				if stall(t, strings.TrimPrefix(cluster.Endpoint(), "http://"), 1, posted(api.PathList, len(body), body)); i == 100 {
					time.Sleep(time.Second / 2) // as a steady 4,000 a second would leave the gateway, to notice the silence
				}
			}
			time.Sleep(ration.Patience) // after which those that were refused have to give up their connections
			if err := serves(api.HeaderTimeout + ": 1500"); err != nil {
				t.Error(err)
			}
		})
	}
}

// killAMajority of one shard returns lists for its owners, and one for an owner whose shard lives.
func killAMajority(t *testing.T, cluster *dev.Cluster) (dead []string, healthy string) {
	shards := mapOf(t, cluster.Nodes[0].Address)
	victim := shards.Shards[0]
	killed := victim.Replicas[:2]
	for _, id := range killed {
		cluster.Nodes[id-1].Kill()
	}
	for i := range 5000 {
		owner := fmt.Sprint("owner", i)
		if shard, body := shards.ShardOf(shards.Hasher.Owner(owner)), `{"owner": "`+owner+`"}`; shard.ID == victim.ID {
			dead = append(dead, body)
		} else if !slices.Contains(shard.Replicas, killed[0]) || !slices.Contains(shard.Replicas, killed[1]) {
			healthy = body
		}
	}
	return dead, healthy
}
