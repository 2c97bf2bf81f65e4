package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
)

// alwaysRefuses is for addresses of two clusters. On a starved machine some may seem silent, so the starts in a row may take another round.
func alwaysRefuses(t *testing.T, starts int, nodes []string) error {
	t.Helper()
	for range starts {
		c, err := client.Dial(devtest.Context(t), client.Options{Nodes: nodes})
		if err == nil {
			_ = c.Close()
			return fmt.Errorf("given %v, the client took cluster %s", nodes, c.ClusterID())
		}
		if !errors.Is(err, client.ErrInvalidRequest) || !strings.Contains(err.Error(), "--cluster") {
			return err
		}
	}
	return nil
}

func TestAClientTakesNoStrangerAmongItsNodesForItsCluster(t *testing.T) {
	t.Parallel()
	own, other := devtest.Start(t, dev.Config{Nodes: 1, Shards: 1}), devtest.Start(t, dev.Config{Shards: 1})
	mostlyOther, tied := append(own.Addresses(), other.Addresses()[1:]...), append(own.Addresses(), other.Addresses()[0])
	devtest.Eventually(t, func() error { return errors.Join(alwaysRefuses(t, 40, mostlyOther), alwaysRefuses(t, 1, tied)) })

	other.Nodes[1].Kill()
	devtest.Eventually(t, func() error { return alwaysRefuses(t, 12, mostlyOther) })
}

func TestAClientTakesNoStrangerThatListsAllItsNodes(t *testing.T) {
	t.Parallel()
	own, other := devtest.Start(t, dev.Config{Shards: 1}), devtest.Start(t, dev.Config{Shards: 1})
	stranger := devtest.Dial(t, other, client.Options{})
	reused := own.Addresses()[1:]
	for i, address := range reused {
		if _, err := stranger.JoinNode(devtest.Context(t), client.Member{Address: address, Ticket: uint64(i + 1)}); err != nil {
			t.Fatal(err)
		}
	}
	devtest.Eventually(t, func() error {
		if err := stranger.Ping(devtest.Context(t)); err != nil || len(stranger.Members()) != 5 {
			return fmt.Errorf("the stranger lists %v: %w", stranger.Members(), err)
		}
		return alwaysRefuses(t, 60, append(reused, other.Addresses()[0]))
	})
}

func TestAClientTakesNoStrangerThatAloneAnswers(t *testing.T) {
	t.Parallel()
	own, other := devtest.Start(t, dev.Config{Shards: 1}), devtest.Start(t, dev.Config{Nodes: 1, Shards: 1})
	for _, node := range own.Nodes {
		node.Kill()
	}
	if c, err := client.Dial(devtest.Context(t), client.Options{Nodes: append(other.Addresses(), own.Addresses()...), Timeout: 3 * time.Second}); err == nil {
		_ = c.Close()
		t.Error("the client has taken the other cluster")
	} else if !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "--cluster") {
		t.Errorf("it gets %v", err)
	}
}

func TestAClientTakesNoStrangerThatHasAllButASilentAddress(t *testing.T) {
	t.Parallel()
	own, other := devtest.Start(t, dev.Config{Nodes: 1, Shards: 1}), devtest.Start(t, dev.Config{Shards: 1})
	own.Nodes[0].Kill()
	if c, err := client.Dial(devtest.Context(t), client.Options{Nodes: append(other.Addresses(), own.Addresses()...), Timeout: 3 * time.Second}); err == nil {
		_ = c.Close()
		t.Error("the client has taken the other cluster")
	} else if !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "--cluster") {
		t.Errorf("it gets %v", err)
	}
}

func TestAClientNeedsItsClustersIDBesideAnAddressThatIsNoMembers(t *testing.T) {
	t.Parallel()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	own := devtest.Start(t, dev.Config{Shards: 1})
	id, nodes := devtest.Dial(t, own, client.Options{}).ClusterID(), own.Addresses()
	nodes[2] = silent.Addr().String()
	for _, timeout := range []time.Duration{2 * time.Second, 0} { // the default outlasts the context
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		defer cancel()
		c, err := client.Dial(ctx, client.Options{Nodes: nodes, Timeout: timeout, Cluster: id})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		if err := c.Ping(ctx); err != nil {
			t.Errorf("the dial has left no time for a call: %v", err)
		}
		_, err = client.Dial(ctx, client.Options{Nodes: nodes, Timeout: timeout})
		if !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), id) {
			t.Errorf("without the id it gets %v", err)
		}
	}
}

func TestAClientWaitsForItsOwnClusterBesideAStrangerWithMoreAddresses(t *testing.T) {
	t.Parallel()
	own, other := devtest.Start(t, dev.Config{Nodes: 1, Shards: 1}), devtest.Start(t, dev.Config{Shards: 1})
	options := client.Options{Nodes: append(other.Addresses(), own.Addresses()...), Timeout: time.Minute}
	own.Nodes[0].Kill()
	impatient, giveUp := context.WithCancel(t.Context())
	ends := make(chan error, 2)
	for _, ctx := range []context.Context{impatient, t.Context()} {
		go func() {
			c, err := client.Dial(ctx, options)
			if err == nil {
				_ = c.Close()
			}
			ends <- err
		}()
	}
	time.AfterFunc(2*time.Second, giveUp)
	if <-ends == nil {
		t.Fatal("the client has taken the other cluster")
	}
	if err := own.Nodes[0].Start(); err != nil {
		t.Fatal(err)
	}
	if err := <-ends; !errors.Is(err, client.ErrInvalidRequest) {
		t.Errorf("once both clusters answer, it gets %v", err)
	}
}

func TestAClientTakesTheClusterThatItIsToldOf(t *testing.T) {
	t.Parallel()
	own, other := devtest.Start(t, dev.Config{Nodes: 1, Shards: 1}), devtest.Start(t, dev.Config{Shards: 1})
	want := devtest.Dial(t, own, client.Options{}).ClusterID()
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(api.Nodes{Nodes: append(other.Addresses(), own.Addresses()...), ClusterID: want})
	}))
	defer gateway.Close()
	for _, options := range slices.Repeat([]client.Options{{Nodes: append(other.Addresses(), own.Addresses()...), Cluster: want}, {Endpoint: gateway.URL}}, 10) {
		c, err := client.Dial(devtest.Context(t), options)
		if err != nil {
			t.Fatal(err)
		}
		if _ = c.Close(); c.ClusterID() != want {
			t.Fatalf("given %+v, the client took the other cluster", options)
		}
	}
	if _, err := client.Dial(devtest.Context(t), client.Options{Nodes: other.Addresses(), Cluster: want}); !errors.Is(err, client.ErrInvalidRequest) {
		t.Errorf("among strangers alone it gets %v", err)
	}
}

func TestAClientKnowsASilentMemberByAnotherName(t *testing.T) {
	t.Parallel()
	own := devtest.Start(t, dev.Config{Shards: 1})
	var names []string
	for _, node := range own.Nodes[:2] {
		names = append(names, strings.Replace(node.Address, "127.0.0.1", "localhost", 1))
	}
	own.Nodes[0].Kill()
	c, err := client.Dial(devtest.Context(t), client.Options{Nodes: names})
	if err != nil || slices.Contains(own.Addresses(), names[0]) {
		t.Fatalf("given %v for %v, it gets %v", names, own.Addresses(), err)
	}
	_ = c.Close()
}

func TestADialThatIsCancelledBesideASilentNodeSaysSo(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{Nodes: 1, Shards: 1})
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(400*time.Millisecond, cancel).Stop() // the node has answered by then
	_, err = client.Dial(ctx, client.Options{Nodes: append(cluster.Addresses(), silent.Addr().String())})
	if !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
}
