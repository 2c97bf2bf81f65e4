package certs_test

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/io/transport"
	"github.com/lanternway/lethe/internal/wire"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// renewed returns a copy of the nodes' certificate that is valid only from the given time.
func renewed(t *testing.T, cluster *dev.Cluster, from time.Time) (dir string) {
	return dated(t, cluster.Certs(""), "node", from, from.AddDate(1, 0, 0))
}

// dated returns a copy of a role's directory with other dates.
func dated(t *testing.T, all, role string, from, until time.Time) (dir string) {
	dir = t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS(filepath.Join(all, role))))
	path := filepath.Join(dir, "tls.crt")
	authority, err := tls.LoadX509KeyPair(filepath.Join(all, "ca.crt"), filepath.Join(all, "ca.key"))
	must(t, err)
	node, err := tls.LoadX509KeyPair(path, filepath.Join(dir, "tls.key"))
	must(t, err)
	node.Leaf.NotBefore, node.Leaf.NotAfter = from, until
	signed, err := x509.CreateCertificate(rand.Reader, node.Leaf, authority.Leaf, node.Leaf.PublicKey, authority.PrivateKey)
	must(t, err, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed}), 0o600))
	return dir
}

// A test cannot set the machine's clock back. So the true time is three days ahead of it, by the
// nodes' clock files, and node 3 comes back without its file, and with yesterday's certificate.
func TestOneWrongClockAfterAPowerLossStopsNoSecureCluster(t *testing.T) {
	const ahead = 72 * time.Hour
	clocks := t.TempDir()
	clockOf := func(id wire.NodeID) string { return filepath.Join(clocks, fmt.Sprint(id)) }
	cluster := devtest.Start(t, dev.Config{Secure: true, Shards: 1, NodeArgs: func(id wire.NodeID) []string {
		must(t, os.WriteFile(clockOf(id), []byte(ahead.String()), 0o600))
		return []string{"--clock-file", clockOf(id)}
	}})
	put := client.PutRequest{Owner: "ada", Key: "k", Value: []byte("1"), Lifetime: client.Lifetime{UntilErased: true}}
	_, err := devtest.Dial(t, cluster, cluster.AsNode()).Put(devtest.Context(t), put)
	must(t, err)

	for _, node := range cluster.Nodes {
		node.Kill()
		must(t, node.ForgetWitness())
	}
	behind := cluster.Nodes[2]
	must(t, os.Remove(clockOf(behind.ID)), cluster.Nodes[0].Start(), cluster.Nodes[1].Start())
	must(t, behind.Start("--tls", renewed(t, cluster, time.Now().Add(ahead-24*time.Hour))))
	devtest.Eventually(t, func() error {
		must(t, behind.Err())
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		newcomer, err := client.Dial(ctx, cluster.AsNode())
		if err != nil {
			return err
		}
		defer newcomer.Close()
		got, err := newcomer.Get(ctx, client.GetRequest{Owner: "ada", Key: "k"})
		if err == nil && got.Memory == nil {
			t.Fatal("the record is lost")
		}
		return err
	})
}

func TestANodeWithAClockYearsAheadRejoinsAndAnExpiredOneDoesNot(t *testing.T) {
	clock := filepath.Join(t.TempDir(), "clock")
	cluster := devtest.Start(t, dev.Config{Secure: true, Shards: 1})
	c := devtest.Dial(t, cluster, cluster.AsNode())
	put := func() error {
		_, err := c.Put(t.Context(), client.PutRequest{Owner: "ada", Key: "k", Value: []byte("1"), Lifetime: client.Lifetime{UntilErased: true}})
		return err
	}
	awaitEnd := func(node *dev.Process, says string) {
		t.Helper()
		devtest.Eventually(t, func() error {
			if node.Running() || !strings.Contains(node.Output(), says) {
				return fmt.Errorf("%s has not ended with %q: %s", node.Name, says, node.Output())
			}
			return nil
		})
	}
	cutPower := func() {
		for _, node := range cluster.Nodes {
			node.Kill()
			must(t, node.ForgetWitness())
		}
	}
	cutPower()
	first, second, wild := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	must(t, os.WriteFile(clock, []byte("300000h"), 0o600), wild.Start("--clock-file", clock), first.Start(), second.Start())
	devtest.Eventually(t, put)

	expiredWhileDown := func() string {
		until := time.Now().Add(2 * time.Second)
		time.Sleep(time.Until(until))
		return dated(t, cluster.Certs(""), "node", until.Add(-time.Hour), until)
	}
	second.Kill()
	must(t, second.Start("--tls", expiredWhileDown()))
	awaitEnd(second, "a peer refuses this node's certificate")
	devtest.Eventually(t, put) // with the vote of the node whose clock is wrong

	// Without a time they let each other in, but only to agree on one.
	cutPower()
	expired := expiredWhileDown()
	must(t, first.Start("--tls", expired), second.Start("--tls", expired))
	devtest.Eventually(t, func() error {
		if output := first.Output() + second.Output(); !strings.Contains(output, "by the time that the nodes agree on: x509: certificate has expired") {
			return errors.New(output)
		}
		return nil
	})
}

// askNode returns the outcome of a call on a new connection.
func askNode(t *testing.T, node *dev.Process, certs string) error {
	pool, done := transport.NewPool(), make(chan error, 1)
	defer pool.Close()
	pool.TLS = load(t, certs).ToNodes()
	pool.Call(node.Address, wire.JSONFrame(wire.NodeFrame, wire.NodeCall{}), func(_ []byte, err error) { done <- err })
	return <-done
}

// With it, its holder could answer for both of the other clocks.
func TestALoneNodeKnowsFromItsStoreWhatHasExpired(t *testing.T) {
	cluster := devtest.Start(t, dev.Config{Secure: true, Shards: 1})
	put := client.PutRequest{Owner: "ada", Key: "k", Value: []byte("1"), Lifetime: client.Lifetime{UntilErased: true}}
	_, err := devtest.Dial(t, cluster, cluster.AsNode()).Put(devtest.Context(t), put)
	must(t, err)
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	expired := dated(t, cluster.Certs(""), "node", time.Now().Add(-2*time.Hour), time.Now().Add(-time.Hour))
	wild := filepath.Join(t.TempDir(), "clock")
	must(t, os.WriteFile(wild, []byte("300000h"), 0o600))
	var refusing *dev.Process
	for _, node := range cluster.Nodes { // a majority have the put
		must(t, node.Start("--clock-file", wild))
		devtest.Eventually(t, func() error { return askNode(t, node, cluster.Certs("node")) })
		if askNode(t, node, expired) != nil {
			refusing = node
		}
		node.Kill()
	}
	if refusing == nil {
		t.Fatal("each node lets in a certificate that had expired before its last entry")
	}
	_ = refusing.Start("--tls", expired)
	devtest.Eventually(t, func() error {
		if refusing.Running() || !strings.Contains(refusing.Output(), "by its store and this machine's clock") {
			return errors.New(refusing.Output())
		}
		return nil
	})
}

// To that node, its peers look just like the holders of a certificate that has expired.
func TestAClockPastOnlyThePeersCertificatesStopsNoCluster(t *testing.T) {
	t.Parallel()
	cluster, clock := devtest.Start(t, dev.Config{Secure: true, Shards: 1}), filepath.Join(t.TempDir(), "clock")
	c := devtest.Dial(t, cluster, cluster.AsNode())
	for _, node := range cluster.Nodes {
		node.Kill()
		must(t, node.ForgetWitness())
	}
	wild, lasting := cluster.Nodes[2], dated(t, cluster.Certs(""), "node", time.Now().Add(-time.Hour), time.Now().Add(22000*time.Hour))
	must(t, os.WriteFile(clock, []byte("21000h"), 0o600), wild.Start("--clock-file", clock, "--tls", lasting), cluster.Nodes[0].Start(), cluster.Nodes[1].Start())
	_, err := c.Get(t.Context(), client.GetRequest{Owner: "ada", Key: "k"})
	if err != nil {
		t.Errorf("nothing is served: %v", err)
	}
	devtest.Eventually(t, func() error {
		if !strings.Contains(wild.Output(), "expired by this machine's clock") {
			return errors.New("its log does not say why it stays out")
		}
		return nil
	})
	must(t, os.WriteFile(clock, []byte("0s"), 0o600))
	devtest.Eventually(t, func() error { return askNode(t, wild, cluster.Certs("node")) })
	cluster.Nodes[0].Kill()
	devtest.Eventually(t, func() error {
		_, err := c.Put(t.Context(), client.PutRequest{Owner: "ada", Key: "k", Value: json.RawMessage("1"), Lifetime: client.Lifetime{TTL: time.Hour}})
		return err
	})
}
