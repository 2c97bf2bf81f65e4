package certs_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/edge/api"
)

var aPut = client.PutRequest{Owner: "ada", Key: "k", Value: []byte("1"), Lifetime: client.Lifetime{TTL: time.Hour}}

// putWith returns the outcome of a put by a new client, which has only a certificate.
func putWith(t *testing.T, cluster *dev.Cluster, certificate string) error {
	c, err := client.Dial(t.Context(), client.Options{Nodes: cluster.Addresses(), TLS: certificate, Timeout: 2 * time.Second})
	if err != nil {
		return err
	}
	defer c.Close()
	_, err = c.Put(t.Context(), aPut)
	return err
}

// An operator runs commands with an admin key.
type operator struct {
	*testing.T
	cluster *dev.Cluster
	key     string
}

func newOperator(t *testing.T, cfg dev.Config) operator {
	cfg.Secure = true
	cluster := devtest.Start(t, cfg)
	key, err := cluster.NewKey(devtest.Context(t))
	must(t, err)
	return operator{t, cluster, key}
}

func (o operator) run(args ...string) (output string, err error) {
	args = append(args, "--endpoint", o.cluster.Endpoint(), "--tls", o.cluster.Certs("ca.crt"), "--api-key", o.key)
	text, err := exec.CommandContext(devtest.Context(o), devtest.Binary(o), args...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, text)
	}
	return string(text), err
}

func (o operator) raiseFloor(dir string) {
	devtest.Eventually(o, func() error {
		_, err := o.run("certs", "floor", dir)
		return err
	})
}

// keepCalling puts directly and through the gateway until the returned function is called. No call may fail.
func (o operator) keepCalling(authorities string) (stop func()) {
	direct := devtest.Dial(o, o.cluster, client.Options{TLS: authorities, APIKey: o.key})
	gateway, err := remote.New(remote.Options{Endpoint: o.cluster.Endpoint(), TLS: authorities, APIKey: o.key})
	must(o.T, err)
	running, cancel := context.WithCancel(o.Context())
	var callers sync.WaitGroup
	callers.Go(func() {
		for ; running.Err() == nil; time.Sleep(5 * time.Millisecond) {
			ctx := context.WithoutCancel(running)
			_, byNodes := direct.Put(ctx, aPut)
			_, byGateway := remote.Call[any](ctx, gateway, api.PathPut, map[string]any{"owner": "bo", "key": "k", "value": 1, "ttl_seconds": 60})
			if err := errors.Join(byNodes, byGateway); err != nil {
				o.Errorf("a call has failed: %v", err)
				return
			}
		}
	})
	stop = func() { cancel(); callers.Wait() }
	o.Cleanup(stop)
	return stop
}

// awaitCutOff keeps a connection to a node open, and returns a function that waits for its end.
func (o operator) awaitCutOff(certificate string) (wait func()) {
	conn, err := tls.Dial("tcp", o.cluster.Nodes[0].Address, load(o.T, certificate).ToNodes())
	must(o.T, err)
	o.Cleanup(func() { conn.Close() })
	_, err = conn.Write([]byte{0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0}) // a frame that asks nothing, or the node would soon hang up anyway
	must(o.T, err)
	return func() {
		must(o.T, conn.SetReadDeadline(time.Now().Add(30*time.Second)))
		if _, err := io.Copy(io.Discard, conn); err != nil && strings.Contains(err.Error(), "timeout") {
			o.Error("the connection stays open")
		}
	}
}

func TestAReplacedNodeCertificateOpensNothing(t *testing.T) {
	t.Parallel()
	o := newOperator(t, dev.Config{Gateways: 1})
	cluster, leaked := o.cluster, copyOf(t, o.cluster.Certs(""))
	stolen := filepath.Join(leaked, "node")
	thief := devtest.Dial(t, cluster, client.Options{TLS: stolen, Timeout: 2 * time.Second})
	_, err := thief.Put(t.Context(), aPut)
	must(t, err)
	stop, awaitCutOff := o.keepCalling(cluster.Certs("ca.crt")), o.awaitCutOff(stolen)

	renewed := copyOf(t, leaked)
	renew(t, renewed)
	for _, step := range [][2]string{{"node", "node 1 still uses"}, {"gateway", "a gateway on 127.0.0.1 still uses"}} {
		devtest.Eventually(t, func() error {
			output, err := o.run("certs", "floor", renewed)
			if err == nil {
				t.Fatalf("the floor has risen, though %s an older certificate", step[1])
			} else if !strings.Contains(output, step[1]) {
				return err
			}
			return nil
		})
		copyFiles(t, cluster.Certs(step[0]), filepath.Join(renewed, step[0]), roleFiles...)
	}
	o.raiseFloor(renewed)
	if _, err := thief.Put(t.Context(), aPut); err == nil || putWith(t, cluster, stolen) == nil {
		t.Error("the former certificate still writes")
	}
	awaitCutOff()
	if output, err := o.run("certs", "floor", leaked); err == nil || !strings.Contains(output, "never falls") {
		t.Errorf("a lower floor gets: %s", output)
	}
	if output, _ := o.run("status"); !strings.Contains(output, "The first certificate to expire") || !strings.Contains(output, "are barred") {
		t.Errorf("the status says: %s", output)
	}
	stop()

	for _, node := range cluster.Nodes {
		node.Kill()
		must(t, node.ForgetWitness())
	}
	must(t, cluster.Nodes[0].Start())
	devtest.Eventually(t, func() error { return askNode(t, cluster.Nodes[0], cluster.Certs("node")) })
	if askNode(t, cluster.Nodes[0], stolen) == nil {
		t.Error("a node that has started alone lets it in")
	}

	// The others wait for one that has started with it, until its files are renewed.
	must(t, cluster.Nodes[1].Start(), cluster.Nodes[2].Start("--tls", stolen))
	devtest.Eventually(t, func() error {
		if output := cluster.Nodes[2].Output(); !strings.Contains(output, "a peer refuses this node's certificate") {
			return errors.New(output)
		}
		return nil
	})
	copyFiles(t, stolen, cluster.Certs("node"), roleFiles...)
	devtest.Eventually(t, func() error { return putWith(t, cluster, cluster.Certs("node")) })
}

func TestAnAuthorityIsReplacedWithoutAFailedCall(t *testing.T) {
	t.Parallel()
	o := newOperator(t, dev.Config{GatewaysInNodes: true})
	cluster, former, next := o.cluster, copyOf(t, o.cluster.Certs("node")), newCerts(t)
	onlyNext := read(t, next, "ca.crt")
	both := slices.Concat(read(t, former, "ca.crt"), onlyNext)
	trust := func(authorities []byte) {
		for _, dir := range []string{"", "node", "gateway"} {
			write(t, authorities, cluster.Certs(dir), "ca.crt")
		}
	}
	awaitLoads := func(count int) {
		for _, node := range cluster.Nodes {
			devtest.Eventually(t, func() error {
				if output := node.Output(); strings.Count(output, "loaded new certificates") < 2*count {
					return errors.New(output)
				}
				return nil
			})
		}
	}
	write(t, both, next, "ca.crt")
	stop := o.keepCalling(filepath.Join(next, "ca.crt"))
	trust(both)
	awaitLoads(1)

	renew(t, next)
	for _, role := range []string{"node", "gateway"} {
		copyFiles(t, cluster.Certs(role), filepath.Join(next, role), roleFiles...)
	}
	awaitLoads(2)
	write(t, both, former, "ca.crt")
	must(t, putWith(t, cluster, former))
	awaitCutOff := o.awaitCutOff(former)

	trust(onlyNext)
	awaitLoads(3)
	awaitCutOff()
	if putWith(t, cluster, former) == nil {
		t.Error("a certificate of the former authority still writes")
	}
	stop()
}

func TestTheEndOfACertificateIsAnnouncedAndARenewalMendsIt(t *testing.T) {
	t.Parallel()
	o := newOperator(t, dev.Config{Nodes: 1, Shards: 1, Gateways: 1})
	cluster, good := o.cluster, copyOf(t, o.cluster.Certs(""))
	must(t, cluster.Nodes[0].Stop(), cluster.Nodes[0].Start("--metrics-listen", "127.0.0.1:0"))
	shows := func(what func() string, text string) {
		t.Helper()
		devtest.Eventually(t, func() error {
			if got := what(); !strings.Contains(got, text) {
				return fmt.Errorf("no %q in: %s", text, got)
			}
			return nil
		})
	}
	const announcement = `"serving metrics" address=`
	shows(cluster.Nodes[0].Output, announcement)
	_, after, _ := strings.Cut(cluster.Nodes[0].Output(), announcement)
	servers := map[string]string{"node": "https://" + strings.Fields(after)[0], "gateway": cluster.Endpoint()}
	prober := &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	page := func(url string) func() string {
		return func() string {
			response, err := prober.Get(url)
			if err != nil {
				return err.Error()
			}
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body)
			return response.Status + " " + string(body)
		}
	}
	status := func() string {
		output, _ := o.run("status")
		return output
	}
	endAt := func(role string, until time.Time) {
		copyFiles(t, cluster.Certs(role), dated(t, good, role, time.Now().Add(-time.Hour), until), roleFiles...)
		shows(page(servers[role]+"/metrics"), fmt.Sprintf(`lethe_certificate_expiry_timestamp_seconds{role=%q} %g`, role, float64(until.Unix())))
	}

	endAt("gateway", time.Now().Add(48*time.Hour))
	shows(status, "The certificate of a gateway on 127.0.0.1 expires soon")
	endAt("node", time.Now().Add(24*time.Hour))
	shows(status, "The certificate of node 1 expires soon")
	for role, server := range servers {
		endAt(role, time.Now().Add(10*time.Second))
		write(t, nil, cluster.Certs(role), "tls.key")
		shows(page(server+"/metrics"), fmt.Sprintf(`lethe_certificate_files_refused{role=%q} 1`, role))
	}
	for _, server := range servers {
		shows(page(server+"/readyz"), "certificate has expired")
	}
	renew(t, cluster.Certs(""))
	for _, server := range servers {
		shows(page(server+"/readyz"), "200 OK")
	}
	must(t, putWith(t, cluster, cluster.Certs("node")))
}
