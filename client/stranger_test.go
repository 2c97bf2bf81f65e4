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

// It asks them in a random order. On a starved machine some may seem silent, so 40 starts in a row may take another round.
func TestAClientTakesNoStrangerAmongItsNodesForItsCluster(t *testing.T) {
	t.Parallel()
	own, other := devtest.Start(t, dev.Config{Shards: 1}), devtest.Start(t, dev.Config{Nodes: 1, Shards: 1})
	want := devtest.Dial(t, own, client.Options{}).ClusterID()
	meets := func(nodes []string) (string, error) {
		c, err := client.Dial(devtest.Context(t), client.Options{Nodes: append(other.Addresses(), nodes...)})
		if err != nil {
			return "", err
		}
		defer c.Close()
		return c.ClusterID(), nil
	}
	devtest.Eventually(t, func() error {
		for range 40 {
			if got, err := meets(own.Addresses()[1:]); got != want {
				return fmt.Errorf("beside two of its own nodes, the client took cluster %q: %w", got, err)
			}
		}
		if got, err := meets(own.Addresses()[:1]); !errors.Is(err, client.ErrInvalidRequest) {
			return fmt.Errorf("with one node of each, the client took cluster %q: %w", got, err)
		}
		return nil
	})

	own.Nodes[1].Kill()
	devtest.Eventually(t, func() error {
		for range 12 {
			if got, err := meets(own.Addresses()[1:]); got != want {
				return fmt.Errorf("with one of its two nodes down, the client took cluster %q: %w", got, err)
			}
		}
		return nil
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
