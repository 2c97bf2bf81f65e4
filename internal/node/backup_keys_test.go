package node_test

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/vault"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

func TestATargetThatIsPutBackAcrossAChangeOfItsKeyShowsItsGap(t *testing.T) {
	oldKey, newKey := vault.NewKey(func(key []byte) { key[0] = 1 }), vault.NewKey(func(key []byte) { key[0] = 2 })
	for _, atLast := range []vault.Keys{{newKey, oldKey}, {newKey}} {
		keys := vault.Keys{oldKey}
		c := newClusterWith(t, func(cfg *node.Config) { cfg.BackupKeys = keys }, memory.StoreVersion)
		target := c.backUpToDirectory()
		earlier := maps.Clone(target.Bucket)
		for keys = range slices.Values([]vault.Keys{{newKey, oldKey}, atLast}) {
			c.upgrade()
			c.wait(10 * time.Second)
		}
		c.do(eraseKey("drink"))
		c.wait(time.Second)
		clear(target.Bucket)
		maps.Copy(target.Bucket, earlier)
		c.wait(10 * time.Second)

		opened := (&vault.Keeper{Keys: vault.Keys{oldKey}}).Wrap(target, wire.TargetIdentity{})
		if err := backup.Unlock(opened, true); err != nil {
			t.Fatal(err)
		}
		if _, _, err := backup.NewPlan(opened, 0); !errors.Is(err, backup.ErrGap) {
			t.Errorf("with %d keys on the node, a restore gets %v", len(atLast), err)
		}
	}
}
