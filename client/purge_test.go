package client_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/io/disk/disktest"
	"github.com/lanternway/lethe/internal/wire"
)

// Each record has a word of its own in every part of its name and in its value.
// They die in every way, during a re-key that has moved them.
func TestPurgeLeavesNoTraceAndReceiptsSayWhen(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{Shards: 2, NodeArgs: func(wire.NodeID) []string { return []string{"--purge-within=4s"} }})
	c, ctx := devtest.Dial(t, cluster, client.Options{Version: 1}), devtest.Context(t)
	parts := []string{"owner", "label", "key", "value"}
	word := func(record, part string) string { return "planted-" + record + "-" + part }
	request := func(record string) client.PutRequest {
		return client.PutRequest{
			Owner: word(record, "owner"), Namespace: []string{"old", word(record, "label")}, Key: word(record, "key"),
			Value: json.RawMessage(`"` + strings.Repeat(word(record, "value"), 10*len(record)) + `"`), Lifetime: client.Lifetime{TTL: time.Hour},
		}
	}
	expect := func(p *dev.Process, present bool, records ...string) (err error) {
		files := disktest.Read(t, p.Dir)
		for _, record := range records {
			for _, part := range parts {
				if in := files.Holding(word(record, part)); len(in) > 0 != present {
					err = errors.Join(err, fmt.Errorf("%s has %s in %v", p.Name, word(record, part), in))
				}
			}
		}
		return err
	}

	erased := []string{"key", "namespace", "owner-whose-value-lies-apart"}
	for _, record := range append(erased, "expired", "kept") {
		must(c.Put(ctx, request(record)))(t)
	}
	rekey := client.Migration{Name: "move", Version: 2, From: client.Pattern{Namespace: &[]string{"old"}}, To: client.Pattern{Namespace: &[]string{"new"}}}
	devtest.Eventually(t, func() error {
		if m := must(c.StartMigration(ctx, rekey, client.MigrationOptions{}))(t); m.State != client.Moved {
			return fmt.Errorf("the migration is %s", m.State)
		}
		return nil
	})
	for _, p := range cluster.Nodes {
		devtest.Eventually(t, func() error { return expect(p, true, append(erased, "expired", "kept")...) })
	}

	late := cluster.Nodes[2]
	late.Kill()
	key, namespace, expiring := request(erased[0]), request(erased[1]), request("expired")
	expiring.Lifetime = client.Lifetime{TTL: time.Second}
	must(c.Put(ctx, expiring))(t)
	receipts := []string{
		must(c.EraseKey(ctx, client.EraseKeyRequest{Owner: key.Owner, Namespace: key.Namespace, Key: key.Key}))(t).Receipt,
		must(c.EraseNamespace(ctx, namespace.Owner, namespace.Namespace))(t).Receipt,
		must(c.EraseOwner(ctx, word(erased[2], "owner")))(t).Receipt,
	}
	await := func(receipt string, state client.ReceiptState, waitsFor ...client.NodeID) (status client.ReceiptStatus) {
		devtest.Eventually(t, func() error {
			status = must(c.Receipt(ctx, receipt))(t)
			var silent []client.NodeID
			for _, replica := range status.Replicas {
				if replica.PurgedAt.IsZero() {
					silent = append(silent, replica.Node)
				}
			}
			if status.State != state || len(status.Replicas) != 3 || !slices.Equal(silent, waitsFor) {
				return fmt.Errorf("the receipt says %+v", status)
			}
			return nil
		})
		return status
	}

	// What a node has confirmed is gone from it at that moment.
	var early []client.ReceiptStatus
	for i, receipt := range receipts {
		early = append(early, await(receipt, client.Erased, late.ID))
		if err := errors.Join(expect(cluster.Nodes[0], false, erased[i]), expect(cluster.Nodes[1], false, erased[i]), expect(late, true, erased[i])); err != nil {
			t.Error(err)
		}
	}
	if err := late.Start(); err != nil {
		t.Fatal(err)
	}
	for i, receipt := range receipts {
		status := await(receipt, client.Purged)
		if err := expect(late, false, erased[i]); err != nil {
			t.Error(err)
		}
		same(t, status.Replicas[:2], early[i].Replicas[:2])
		same(t, status.PurgedAt, status.Replicas[2].PurgedAt)
	}
	for _, p := range cluster.Nodes {
		devtest.Eventually(t, func() error { return errors.Join(expect(p, false, "expired"), expect(p, true, "kept")) })
	}
}

// One replica is drained and purges for itself. Another dies, and needs an operator's word.
func TestReceiptsWaitForFormerReplicas(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{Nodes: 5, Shards: 1, NodeArgs: func(wire.NodeID) []string { return []string{"--purge-within=4s"} }})
	c, ctx := devtest.Dial(t, cluster, client.Options{}), devtest.Context(t)
	holders := must(c.Status(ctx))(t).Shards[0].Replicas
	drained, dead := cluster.Nodes[holders[1]-1], cluster.Nodes[holders[2]-1]
	traces := func(p *dev.Process) []string { return disktest.Read(t, p.Dir).Holding("planted-owner") }
	must(c.Put(ctx, client.PutRequest{Owner: "planted-owner", Key: "k", Value: json.RawMessage("1"), Lifetime: client.Lifetime{TTL: time.Hour}}))(t)
	devtest.Eventually(t, func() error {
		if len(traces(drained)) == 0 || len(traces(dead)) == 0 {
			return errors.New("a follower lacks the record")
		}
		return nil
	})

	devtest.Eventually(t, func() error {
		if node := must(c.DrainNode(ctx, drained.ID))(t); node.Groups+node.OwesPurges > 0 {
			return fmt.Errorf("the node is %+v", node)
		}
		return nil
	})
	same(t, traces(drained), nil)

	dead.Kill()
	refused(t, client.ErrConflict, errOf(c.DeclareDestroyed(ctx, dead.ID)))
	receipt := must(c.EraseOwner(ctx, "planted-owner"))(t).Receipt
	must(c.UndrainNode(ctx, drained.ID))(t)
	devtest.Eventually(t, func() error {
		node, status := must(c.RemoveNode(ctx, dead.ID))(t), must(c.Receipt(ctx, receipt))(t)
		silent := slices.DeleteFunc(status.Replicas, func(r client.ReplicaPurge) bool { return !r.PurgedAt.IsZero() })
		if !node.Lost || node.OwesPurges != 1 || status.State != client.Erased || !slices.Equal(silent, []client.ReplicaPurge{{Node: dead.ID, Former: true}}) {
			return fmt.Errorf("the node is %+v, and the receipt waits for %+v", node, silent)
		}
		return nil
	})
	must(c.DeclareDestroyed(ctx, dead.ID))(t)
	devtest.Eventually(t, func() error {
		status, shard := must(c.Receipt(ctx, receipt))(t), must(c.Status(ctx))(t).Shards[0]
		vouched := slices.ContainsFunc(status.Replicas, func(r client.ReplicaPurge) bool { return r.Node == dead.ID && r.Vouched })
		if status.State != client.Purged || !vouched || shard.UnpurgedSince != nil {
			return fmt.Errorf("the receipt says %+v, and the shard %+v", status, shard)
		}
		return nil
	})
}
