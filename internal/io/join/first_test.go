package join_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/wire"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func awaitEnd(t *testing.T, p *dev.Process, says string) {
	t.Helper()
	devtest.Eventually(t, func() error {
		if p.Running() || !strings.Contains(p.Output(), says) {
			return fmt.Errorf("it has not ended with %q: %s", says, p.Output())
		}
		return nil
	})
}

func awaitStart(t *testing.T, p *dev.Process, flags ...string) {
	t.Helper()
	must(t, p.Start(flags...))
	devtest.Eventually(t, func() error {
		if must(t, p.Err()); !strings.Contains(p.Output(), "msg=listening") {
			return errors.New(p.Output())
		}
		return nil
	})
}

func TestAFirstJoinOutlastsAnOutageButNotAMistake(t *testing.T) {
	cluster, ctx := devtest.Start(t, dev.Config{Shards: 1}), devtest.Context(t)
	key, err := cluster.NewKey(ctx)
	must(t, err)
	newcomer, err := cluster.Spare(4)
	must(t, err)
	astray, err := cluster.Spare(5)
	must(t, err)
	defer newcomer.Kill()
	defer astray.Kill()
	devtest.Eventually(t, func() error {
		for _, address := range cluster.Addresses() {
			if _, err := (client.Options{APIKey: "wrong"}).Node(ctx, address); !errors.Is(err, client.ErrUnauthenticated) {
				return fmt.Errorf("%s has yet to hear of the key: %w", address, err)
			}
		}
		return nil
	})
	must(t, newcomer.Start("--join-key", "wrong"))
	awaitEnd(t, newcomer, "Give an admin key")

	// The one that is left has no agreed time either, as after a power loss.
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	must(t, cluster.Nodes[0].Start(), newcomer.Start("--join-key", key))
	devtest.Eventually(t, func() error { // so that it would be the first to give up
		if must(t, newcomer.Err()); !strings.Contains(newcomer.Output(), "cannot join the cluster yet") {
			return errors.New("the node has not said why it waits")
		}
		return nil
	})
	must(t, astray.Start("--join", cluster.Nodes[1].Address))
	awaitEnd(t, astray, "cannot join the cluster at")
	if !newcomer.Running() {
		t.Fatalf("the node has given up: %s", newcomer.Output())
	}

	must(t, cluster.Nodes[1].Start(), cluster.Nodes[2].Start())
	devtest.Eventually(t, func() error {
		if must(t, newcomer.Err()); !strings.Contains(newcomer.Output(), `msg="joined the cluster" node=4`) {
			return errors.New(newcomer.Output())
		}
		return nil
	})
}

func TestAMemberRestartsThoughItsKeyHasBeenRevoked(t *testing.T) {
	cluster, ctx := devtest.Start(t, dev.Config{Shards: 1}), devtest.Context(t)
	secret, err := cluster.NewKey(ctx)
	must(t, err)
	admin := devtest.Dial(t, cluster, client.Options{APIKey: secret})
	joinKey, status, err := admin.CreateKey(ctx, client.KeySpec{Name: "join", Roles: wire.Roles})
	must(t, err)
	member, err := cluster.Spare(4)
	must(t, err)
	defer member.Kill()
	awaitStart(t, member, "--join-key", joinKey)
	_, err = admin.RevokeKey(ctx, status.ID)
	must(t, err)
	devtest.Eventually(t, func() error {
		for _, address := range cluster.Addresses() {
			if _, err := (client.Options{APIKey: joinKey}).Node(ctx, address); !errors.Is(err, client.ErrUnauthenticated) {
				return fmt.Errorf("the key still works at %s: %w", address, err)
			}
		}
		return nil
	})
	member.Kill()
	awaitStart(t, member, "--join-key", joinKey)
}

func TestAMemberKnowsItsClusterAmongStrangers(t *testing.T) {
	own, other := devtest.Start(t, dev.Config{Shards: 1}), devtest.Start(t, dev.Config{Nodes: 1, Shards: 1})
	member, err := own.Spare(4)
	must(t, err)
	defer member.Kill()
	awaitStart(t, member)
	member.Kill()
	unstarted, err := own.Spare(5)
	must(t, err)
	awaitStart(t, member, "--join", other.Addresses()[0]+","+unstarted.Address+","+own.Addresses()[0], "--zone", "new")
	c := devtest.Dial(t, own, client.Options{})
	devtest.Eventually(t, func() error {
		if err := c.Ping(t.Context()); err != nil || c.Members()[3].Zone != "new" {
			return errors.Join(errors.New("its cluster has not heard of its zone"), err)
		}
		return nil
	})
	member.Kill()
	must(t, member.Start("--join", other.Addresses()[0]))
	awaitEnd(t, member, "belongs to another cluster")
}
