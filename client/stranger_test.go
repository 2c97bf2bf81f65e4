package client_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/verify/openbug"
)

// A client asks its nodes in a random order. On a starved machine some may seem silent, so the starts in a row may take another round.
func alwaysMeets(t *testing.T, cluster string, starts int, nodes []string) error {
	t.Helper()
	for range starts {
		c, err := client.Dial(devtest.Context(t), client.Options{Nodes: nodes})
		if err != nil {
			return err
		}
		if _ = c.Close(); c.ClusterID() != cluster {
			return fmt.Errorf("given %v, the client took the other cluster", nodes)
		}
	}
	return nil
}

func TestAClientTakesNoStrangerAmongItsNodesForItsCluster(t *testing.T) {
	t.Parallel()
	own, other := devtest.Start(t, dev.Config{Shards: 1}), devtest.Start(t, dev.Config{Nodes: 1, Shards: 1})
	want := devtest.Dial(t, own, client.Options{}).ClusterID()
	mostlyOwn, tied := append(other.Addresses(), own.Addresses()[1:]...), append(other.Addresses(), own.Addresses()[0])
	devtest.Eventually(t, func() error { return alwaysMeets(t, want, 40, mostlyOwn) })
	devtest.Eventually(t, func() error {
		if err := alwaysMeets(t, want, 1, tied); !errors.Is(err, client.ErrInvalidRequest) {
			return fmt.Errorf("with one node of each, the client was not refused: %w", err)
		}
		return nil
	})

	own.Nodes[1].Kill()
	devtest.Eventually(t, func() error { return alwaysMeets(t, want, 12, mostlyOwn) })
}

func TestAClientTakesNoStrangerThatListsAllItsNodes(t *testing.T) {
	t.Parallel()
	own, other := devtest.Start(t, dev.Config{Shards: 1}), devtest.Start(t, dev.Config{Shards: 1})
	want, stranger := devtest.Dial(t, own, client.Options{}).ClusterID(), devtest.Dial(t, other, client.Options{})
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
		return alwaysMeets(t, want, 60, append(reused, other.Addresses()[0]))
	})
}

func TestAClientTakesNoStrangerThatAloneAnswers(t *testing.T) {
	t.Parallel()
	if openbug.Reproduces(t, "has taken the other cluster") {
		return
	}
	own, other := devtest.Start(t, dev.Config{Shards: 1}), devtest.Start(t, dev.Config{Nodes: 1, Shards: 1})
	for _, node := range own.Nodes {
		node.Kill()
	}
	if c, err := client.Dial(devtest.Context(t), client.Options{Nodes: append(other.Addresses(), own.Addresses()...), Timeout: time.Minute}); err == nil {
		_ = c.Close()
		t.Error("the client has taken the other cluster")
	}
}
