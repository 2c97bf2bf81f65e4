package server_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

func TestShardsSplitAsTheyGrowAndFailNoRequest(t *testing.T) {
	r := newRig(t, "--shard-mb=1")
	stale := devtest.Dial(t, r.Cluster, client.Options{}) // it keeps the founding map
	away := r.Nodes[2]
	r.must(away.Stop())

	const owners = 120
	for i := range owners {
		value := []byte{'"'}
		for range 8 << 10 {
			value = fmt.Appendf(value, "%016x", rand.Uint64()) // compression takes off no more than half
		}
		_, err := r.client.Put(t.Context(), client.PutRequest{Owner: fmt.Sprint("large-", i), Key: "k", Value: append(value, '"'), Lifetime: client.Lifetime{UntilErased: true}})
		r.must(err)
	}
	devtest.Eventually(t, func() error {
		status, err := r.client.Status(t.Context())
		if err == nil && len(status.Shards) < 7 {
			err = fmt.Errorf("there are %d shards", len(status.Shards))
		}
		return err
	})
	r.restart()
	if err := r.refused.Load(); err != nil {
		t.Error(*err)
	}

	var listed []string
	for owner, err := range stale.AllOwners(t.Context()) {
		r.must(err)
		listed = append(listed, owner)
	}
	if slices.Sort(listed); len(listed) != owners+len(r.writers) || len(slices.Compact(listed)) != len(listed) {
		t.Errorf("the owners are %q", listed)
	}
	r.proveWhole(away)
}
