package node_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/backup/vault"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

// restoreInto loses a cluster, and restores it into one node. It returns the refusal, or "".
func (c *cluster) restoreInto(configure func(*node.Config), rehearsal bool) (*cluster, string) {
	anew := newClusterWith(c.TB, configure, memory.StoreVersion)
	anew.stopFor(c.now + time.Minute - anew.now)
	call := lostAt(c.present())
	call.Rehearsal = rehearsal
	return anew, anew.refusalOfRestore(c.bucket, call)
}

func (c *cluster) callOnce(call wire.Call) wire.Reply {
	call.Cluster = c.id
	return ask[wire.Reply](c.members[0], wire.ControlFrame, call)
}

func TestNodesWithABackupKeyRestoreNoPlainTarget(t *testing.T) {
	keyed := func(cfg *node.Config) { cfg.BackupKeys = vault.Keys{vault.NewKey(func(key []byte) { key[0] = 1 })} }
	for _, rehearsal := range []bool{false, true} {
		plain := newCluster(t, 1)
		target := plain.backUpToDirectory()
		before := maps.Clone(target.Bucket)
		if _, refusal := plain.restoreInto(keyed, rehearsal); !strings.Contains(refusal, "not encrypted") {
			t.Errorf("the refusal is %q", refusal)
		}
		if !maps.EqualFunc(before, target.Bucket, slices.Equal) {
			t.Error("the refused restore has changed the target")
		}
		encrypted := newClusterWith(t, keyed, memory.StoreVersion)
		encrypted.backUpToDirectory()
		if _, refusal := encrypted.restoreInto(keyed, rehearsal); refusal != "" {
			t.Errorf("an encrypted target is refused: %s", refusal)
		}
	}
}

func TestARestoreKeepsTheCertificateFloor(t *testing.T) {
	using := func(own wire.CertificateDates) func(*node.Config) {
		return func(cfg *node.Config) {
			cfg.Secure, cfg.BackupKeys = true, vault.Keys{vault.NewKey(func(key []byte) { key[0] = 1 })}
			cfg.Certificates = func() wire.NodeCertificates { return wire.NodeCertificates{Own: own} }
		}
	}
	lost := newClusterWith(t, using(renewedCertificate), memory.StoreVersion)
	lost.backUpToDirectory()
	if refusal := lost.barFormer(false); refusal != "" {
		t.Fatal(refusal)
	}
	if _, refusal := lost.restoreInto(using(formerCertificate), false); !strings.Contains(refusal, "node 1 still uses") {
		t.Errorf("into nodes with a barred certificate, the refusal is %q", refusal)
	}
	for range 2 {
		lost.wait(time.Second) // or the new cluster would draw the refused one's stream
		var refusal string
		if lost, refusal = lost.restoreInto(using(renewedCertificate), false); refusal != "" {
			t.Fatal(refusal)
		}
		if floor := lost.status().Certificates.Floor; floor != renewedCertificate.From {
			t.Fatalf("the floor is %s", floor)
		}
	}
}

func TestARestoreHasEachConfirmedChangeOfPoliciesAndTemplates(t *testing.T) {
	c := newCluster(t, 1)
	c.backUpToDirectory()
	list := &wire.TemplateList{Templates: []string{"memories/{owner}"}}
	restored := func() *wire.RestorePlan {
		task := &wire.Task{Kind: wire.PlanTask, Rehearsal: true, Floor: memory.StoreVersion}
		result, err := backup.Run(c.bucket, task, c.present(), 1)
		if err != nil {
			t.Fatal(err)
		}
		return result.Plan
	}
	for seconds := range int64(3) {
		policy := waitingPolicy("notes", 5+seconds, 2)
		if c.call(wire.Call{Verb: wire.SetPolicy, Policy: &policy}); !slices.Equal(restored().Waiting, []wire.Policy{policy}) {
			t.Errorf("a restore waits with %v, want %v", restored().Waiting, policy)
		}
		if c.call(wire.Call{Verb: wire.AllowTemplates, Templates: list}); len(restored().Templates) != 1 {
			t.Error("a restore lacks the templates")
		}
		if c.call(wire.Call{Verb: wire.ForgetTemplates, Templates: list}); len(restored().Templates) != 0 {
			t.Error("a restore has the forgotten templates")
		}
	}
}

func TestAChangeThatTheTargetLacksIsNotConfirmed(t *testing.T) {
	c, target := newClusterWithTarget(t)
	target.down = true
	allow := wire.Call{Verb: wire.AllowTemplates, Templates: &wire.TemplateList{Templates: []string{"memories/{owner}"}}}
	if err := c.callOnce(allow).Err; err == nil || err.Code != memory.OutcomeUnknown {
		t.Errorf("the templates get %v", err)
	}
	waits := c.call(wire.Call{Verb: wire.SetPolicy, Policy: new(waitingPolicy("notes", 5, 2))}).Policy.WaitingFor
	if !strings.Contains(strings.Join(waits, "\n"), "backup target") {
		t.Errorf("the policy waits for %q", waits)
	}
	target.down = false
	if err := c.callOnce(allow).Err; err != nil {
		t.Errorf("with the target back, the templates get %v", err)
	}
}

func TestOnlyATargetThatIsLostCanBeGivenUpAsLost(t *testing.T) {
	giveUp := wire.Call{Verb: wire.StopBackups, Backup: &wire.BackupCall{TargetLost: true}}
	for name, lose := range map[string]func(*failingTarget){
		"away":    func(target *failingTarget) { target.down = true },
		"emptied": func(target *failingTarget) { target.Bucket = membucket.Bucket{} },
	} {
		c, target := newClusterWithTarget(t)
		if err := c.callOnce(giveUp).Err; err == nil || !strings.Contains(err.Message, "--delete-backups") {
			t.Fatalf("while the target is in use: %v", err)
		}
		lose(target)
		if reply := c.callOnce(giveUp); reply.Err != nil || reply.Backups.State != wire.NoTarget {
			t.Errorf("just after it is %s: %s", name, wire.JSON(reply))
		}
	}
}

func TestARestoreAsksWhetherTheTargetWasGivenUp(t *testing.T) {
	c := newCluster(t, 1)
	target := c.backUpToDirectory()
	c.bucket = membucket.Bucket{}
	c.call(wire.Call{Verb: wire.StopBackups, Backup: &wire.BackupCall{TargetLost: true}})
	c.wait(20 * time.Second)
	c.bucket = target
	if _, refusal := c.restoreInto(nil, false); !strings.Contains(refusal, "neither put back nor given up") {
		t.Errorf("the refusal is %q", refusal)
	}
}
