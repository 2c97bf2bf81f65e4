package server_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

// Addresses get reused. A node of another cluster must not pass for the dead one.
func TestAnotherClusterAtADeadNodesAddress(t *testing.T) {
	t.Parallel()
	one := dev.Config{Nodes: 1, Shards: 1, Lease: time.Minute}
	r := &rig{t: t, Cluster: devtest.Start(t, one)}
	dead, stranger := r.Nodes[0], devtest.Start(t, one).Nodes[0]
	c := devtest.Dial(t, r.Cluster, client.Options{Timeout: 2 * time.Second})
	put := client.PutRequest{Owner: "ada", Key: "tea", Value: []byte("1"), Lifetime: client.Lifetime{UntilErased: true}}
	devtest.Eventually(t, func() error {
		_, err := c.Put(t.Context(), put)
		return err
	})

	dead.Kill()
	stranger.Kill()
	r.must(stranger.Start("--listen", dead.Address))
	devtest.Eventually(t, func() error {
		state, err := client.Options{}.Node(t.Context(), dead.Address)
		if err == nil && (len(state.Groups) != 2 || !state.Groups[0].Serving || !state.Groups[1].Serving) {
			err = errors.New("the stranger does not serve yet")
		}
		return err
	})

	if got, err := c.Get(t.Context(), client.GetRequest{Owner: put.Owner, Key: put.Key}); err == nil {
		t.Errorf("the other cluster answered a read: %+v", got.Memory)
	}
	if _, err := c.Put(t.Context(), put); err == nil {
		t.Error("the other cluster took a write")
	}
	if _, err := c.RaiseFloor(t.Context(), client.AppFleet, 2, true); err == nil {
		t.Error("the other cluster began to raise its floor")
	}
}
