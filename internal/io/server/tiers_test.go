package server_test

import (
	"crypto/sha256"
	"encoding/base32"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/io/disk/disktest"
	"github.com/lanternway/lethe/internal/wire"
)

var largeOwner = flag.Int("large-owner", 10_000, "the rows of the owner in TestALargeOwnerGoesEverywhereWhole")

var untilErased = client.Lifetime{UntilErased: true}

// markOf is a value that no other is like, so that compression leaves it as it is.
func markOf(owner, namespace string, key int) string {
	sum := sha256.Sum256(fmt.Append(nil, owner, "/", namespace, "/", key))
	return base32.StdEncoding.EncodeToString(sum[:30])
}

func (d diary) fill(owner, namespace string, rows int, lifetime client.Lifetime) {
	d.Helper()
	var puts []client.Operation
	for key := range rows {
		value := fmt.Appendf(nil, `["%s","%200s"]`, markOf(owner, namespace, key), "")
		puts = append(puts, client.PutRequest{Owner: owner, Namespace: []string{namespace}, Key: fmt.Sprint(key), Value: value, Lifetime: lifetime})
	}
	for batch := range slices.Chunk(puts, 500) {
		devtest.Eventually(d.T, func() error {
			_, err := d.Batch(d.Context(), owner, batch)
			return err
		})
	}
}

func (d diary) awaitPurge(erased client.EraseResult, err error) {
	d.Helper()
	d.ok(erased, err)
	devtest.Eventually(d.T, func() error {
		receipt, err := d.Receipt(d.Context(), erased.Receipt)
		if err == nil && receipt.State != client.Purged {
			return fmt.Errorf("the receipt says %s", receipt.State)
		}
		return err
	})
}

func (d diary) counts(owner, namespace string, want int) {
	d.Helper()
	got := 0
	for m, err := range d.All(d.Context(), client.ListRequest{Owner: owner, Namespace: []string{namespace}, Limit: 1000}) {
		d.ok(m, err)
		if got++; string(m.Value[2:50]) != markOf(owner, namespace, want-got) {
			d.Fatalf("record %d of %s is %s, with %.60s", got, namespace, m.Key, m.Value)
		}
	}
	if got != want {
		d.Fatalf("%s has %d records, not %d", namespace, got, want)
	}
}

func threeNodes(t *testing.T, flags ...string) diary {
	cluster := devtest.Start(t, dev.Config{Shards: 1, NodeArgs: func(wire.NodeID) []string { return flags }})
	return diary{t, devtest.Dial(t, cluster, client.Options{Timeout: devtest.Patience}), cluster}
}

func TestAPurgeReachesEveryTier(t *testing.T) {
	t.Parallel()
	d, ctx := threeNodes(t, "--purge-within=6s"), t.Context()
	type rows struct {
		owner, namespace string
		count            int
	}
	// An owner of one row has it in its recent value, one of 150 in its head, and one of 3,000 in pages.
	var erased, lapsed, kept []rows
	for _, count := range []int{1, 50, 1000} {
		owner := fmt.Sprint("owner of ", count)
		d.fill(owner, "erased", count, untilErased)
		d.fill(owner, "lapsed", count, client.Lifetime{TTL: 5 * time.Second})
		d.fill(owner, "kept", count, untilErased)
		erased, lapsed, kept = append(erased, rows{owner, "erased", count}), append(lapsed, rows{owner, "lapsed", count}), append(kept, rows{owner, "kept", count})
	}
	lapsedBy := time.Now().Add(7 * time.Second)
	d.awaitPurge(d.EraseOwner(ctx, "nobody")) // which writes all tails back
	time.Sleep(time.Until(lapsedBy))
	d.fill("in a tail", "erased", 3, untilErased)
	erased = append(erased, rows{"in a tail", "erased", 3})

	var receipts []client.EraseResult
	for _, r := range erased {
		receipt, err := d.EraseNamespace(ctx, r.owner, []string{r.namespace})
		d.ok(receipt, err)
		receipts = append(receipts, receipt)
	}
	for _, receipt := range receipts {
		d.awaitPurge(receipt, nil)
	}
	for _, node := range d.cluster.Nodes {
		node.Kill()
		files := disktest.Read(t, node.Dir)
		for _, r := range slices.Concat(erased, lapsed, kept) {
			for key := r.count - 1; key >= 0; key -= 1 + r.count/40 {
				if in := files.Holding(markOf(r.owner, r.namespace, key)); len(in) > 0 != (r.namespace == "kept") {
					t.Fatalf("on %s, %s/%d of the %s is in %v", node.Name, r.namespace, key, r.owner, in)
				}
			}
		}
	}
}

func TestALargeOwnerGoesEverywhereWhole(t *testing.T) {
	t.Parallel()
	d, ctx, rows := threeNodes(t, "--log-entries=20", "--digest-every=1s", "--purge-within=20s"), t.Context(), *largeOwner
	d.fill(diarist, "notes", rows, client.Lifetime{TTL: time.Hour})
	d.fill(diarist, "capped", 500, client.Lifetime{TTL: time.Hour})
	d.fill(diarist, "renewed", 500, client.Lifetime{TTL: time.Hour})
	d.limit(time.Second, "capped")
	d.ok(d.List(ctx, client.ListRequest{Owner: diarist, Namespace: []string{"renewed"}, Limit: 500, RefreshTTL: true}))
	whole := func(d diary) {
		t.Helper()
		d.counts(diarist, "notes", rows)
		d.counts(diarist, "renewed", 500)
		d.counts(diarist, "capped", 0)
	}

	m := client.Migration{Name: "journal", Version: 2, From: wire.Pattern{Namespace: &[]string{"renewed"}}, To: wire.Pattern{Namespace: &[]string{"journal"}}}
	d.move(m)
	d.ok(nil, d.SplitShard(ctx, 1<<31))
	d.await(wire.RolledBack, func() (*wire.MigrationStatus, error) { return d.RollBackMigration(ctx, m.Name, false) })

	// Two nodes in turn lose their disks, so in the end every read is of a snapshot's rows.
	for _, node := range d.cluster.Nodes[:2] {
		node.Kill()
		d.ok(nil, os.RemoveAll(node.Dir))
		d.ok(nil, node.Start())
		devtest.Eventually(t, func() error {
			state, err := node.State(ctx)
			if err == nil && (len(state.Groups) < 3 || slices.ContainsFunc(state.Groups, func(g wire.GroupState) bool { return g.Digests == 0 || g.Rejoining })) {
				return fmt.Errorf("%s has not matched its peers: %+v", node.Name, state.Groups)
			}
			return err
		})
	}
	d.cluster.Nodes[2].Kill()
	whole(d)

	target := t.TempDir()
	d.ok(d.SetBackupTarget(ctx, client.BackupTarget{Location: target}))
	devtest.Eventually(t, func() error {
		backups, err := d.Backups(ctx)
		if err == nil && (len(backups.Kept) == 0 || !backups.Kept[0].Complete) {
			return fmt.Errorf("there is no complete backup: %+v", backups)
		}
		return err
	})
	lostAt := time.Now()
	d.ok(nil, d.cluster.Close())
	restored := threeNodes(t)
	restored.ok(restored.Restore(ctx, target, client.RestoreOptions{LostAt: lostAt}))
	devtest.Eventually(t, func() error {
		backups, err := restored.Backups(ctx)
		if err == nil && backups.State != wire.TargetActive {
			return fmt.Errorf("the restore is %s", backups.State)
		}
		return err
	})
	restored.Client = devtest.Dial(t, restored.cluster, client.Options{Timeout: devtest.Patience})
	whole(restored)
}
