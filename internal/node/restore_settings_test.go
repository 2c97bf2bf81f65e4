package node_test

import (
	"strconv"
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

var someTemplates = &wire.TemplateList{Templates: []string{"memories/{owner}"}}

func (c *cluster) planOfRehearsal() *wire.RestorePlan {
	c.Helper()
	result, err := backup.Run(c.bucket, &wire.Task{Kind: wire.PlanTask, Rehearsal: true, Floor: memory.StoreVersion}, c.present(), 1)
	if err != nil {
		c.Fatal(err)
	}
	return result.Plan
}

func TestARestoreHasTheScheduleAndTheTemplatesOfApplications(t *testing.T) {
	c := newCluster(t, 1)
	c.backUpToDirectory()
	for days := range int64(3) {
		target := wire.Target{Location: "/backups", RetentionSeconds: (30 + days) * 86400}
		c.call(wire.Call{Verb: wire.SetTarget, Backup: &wire.BackupCall{Target: target}})
		if restored := c.planOfRehearsal().Target; restored.RetentionSeconds != target.RetentionSeconds {
			t.Errorf("a restore has the schedule %+v", restored)
		}
		if c.call(wire.Call{Verb: wire.RegisterTemplates, Templates: someTemplates}); len(c.planOfRehearsal().Templates) != 1 {
			t.Error("a restore lacks the templates")
		}
		c.call(wire.Call{Verb: wire.ForgetTemplates, Templates: someTemplates})
	}
}

func TestSettingsThatWereOnceSavedAreSavedAgain(t *testing.T) {
	c, target := newClusterWithTarget(t)
	c.call(wire.Call{Verb: wire.AllowTemplates, Templates: someTemplates})
	c.call(wire.Call{Verb: wire.ForgetTemplates, Templates: someTemplates})
	target.down = true
	if err := c.callOnce(wire.Call{Verb: wire.RegisterTemplates, Templates: someTemplates}).Err; err != nil {
		t.Fatalf("while the target is away, an application gets %v", err)
	}
	target.down = false
	c.wait(10 * time.Second)
	if c.call(wire.Call{Verb: wire.ForgetTemplates, Templates: someTemplates}); len(c.planOfRehearsal().Templates) != 0 {
		t.Error("a restore has the forgotten templates")
	}
}

func TestAScheduleThatTheTargetLacksSaysSo(t *testing.T) {
	c, target := newClusterWithTarget(t)
	target.down = true
	reply := c.callOnce(wire.Call{Verb: wire.SetTarget, Backup: &wire.BackupCall{Target: wire.Target{Location: "/backups", LagSeconds: 9}}})
	if reply.Err != nil || !strings.Contains(strings.Join(reply.Backups.WaitingFor, "\n"), "a restore would undo") {
		t.Errorf("the reply is %s", wire.JSON(reply))
	}
}

func TestALeaderAtACloneConfirmsNoTemplates(t *testing.T) {
	c, target, mounts := newClusterWithMounts(t, 3)
	leader := c.controlLeader()
	mounts[leader.id] = target.cloned()
	reply := ask[wire.Reply](leader, wire.ControlFrame, wire.Call{Cluster: c.id, Verb: wire.AllowTemplates, Templates: someTemplates})
	if reply.Err == nil && len(c.planOfRehearsal().Templates) == 0 {
		t.Error("a restore lacks the confirmed templates")
	}
	c.until("it has given way", func() bool { return c.controlLeader() != leader })
	if reply := c.call(wire.Call{Verb: wire.AllowTemplates, Templates: someTemplates}); reply.Err != nil || len(c.planOfRehearsal().Templates) == 0 {
		t.Errorf("the next leader has not saved them: %v", reply.Err)
	}
}

func TestALateWriteUndoesNoSettings(t *testing.T) {
	c, target, _ := newClusterWithMounts(t, 3)
	stream, formerAt := c.planOfRehearsal().After, c.present()
	tick, err := backup.PulsedTick(target, stream)
	c.call(wire.Call{Verb: wire.AllowTemplates, Templates: someTemplates})
	if err == nil {
		_, err = backup.Run(target, &wire.Task{Kind: wire.PulseTask, Stream: stream, Tick: tick}, formerAt-1, 1)
	}
	if err != nil || len(c.planOfRehearsal().Templates) == 0 {
		t.Errorf("a restore lacks the confirmed templates: %v", err)
	}
}

func TestTheCertificateFloorOutlastsThePulse(t *testing.T) {
	renewed := func(cfg *node.Config) {
		cfg.Secure, cfg.BackupKeys = true, vault.Keys{vault.NewKey(func(key []byte) { key[0] = 1 })}
		cfg.Certificates = func() wire.NodeCertificates { return wire.NodeCertificates{Own: renewedCertificate} }
	}
	lost := newClusterWith(t, renewed, memory.StoreVersion)
	target := lost.backUpToDirectory()
	if refusal := lost.barFormer(false); refusal != "" {
		t.Fatal(refusal)
	}
	lost.do(eraseKey("other")) // which dates the loss
	delete(target.Bucket, "pulse")
	restored, refusal := lost.restoreInto(renewed, false)
	if floor := restored.status().Certificates.Floor; refusal != "" || floor != renewedCertificate.From {
		t.Errorf("the floor is %s, and the refusal is %q", floor, refusal)
	}
}

func (m *member) giveUpTarget() *memory.Error {
	return ask[wire.Reply](m, wire.ControlFrame, wire.Call{Cluster: m.cluster.id, Verb: wire.StopBackups, Backup: &wire.BackupCall{TargetLost: true}}).Err
}

func TestATargetThatOnlyTheLeaderLacksIsNotLost(t *testing.T) {
	c, _, mounts := newClusterWithMounts(t, 3)
	leader := c.controlLeader()
	mounts[leader.id] = membucket.Bucket{}
	if err := leader.giveUpTarget(); err == nil || err.Code != memory.Conflict {
		t.Fatalf("while the others use the target: %v", err)
	}
	c.bucket = membucket.Bucket{}
	if c.wait(time.Second); leader.giveUpTarget() != nil {
		t.Error("a target that all nodes lack cannot be given up")
	}
}

func TestATargetThatARestoreHasClaimedCanBeGivenUp(t *testing.T) {
	c, target, _ := newClusterWithMounts(t, 3)
	if _, err := backup.Run(target, &wire.Task{Kind: wire.PlanTask, Stream: 1, Floor: memory.StrictVersion}, c.present(), 1); err != nil {
		t.Fatal(err)
	}
	if err := c.controlLeader().giveUpTarget(); err != nil {
		t.Error(err)
	}
}

func TestASlowTargetIsNotLost(t *testing.T) {
	configs := map[wire.NodeID]node.Config{}
	c := newCurrentCluster(t, 1, func(cfg *node.Config) { configs[cfg.ID] = *cfg })
	c.backUpToDirectory()
	host := &slowMountHost{member: c.members[0]}
	host.kill()
	restarted, err := node.Open(configs[host.id], host, host.disk, host.member)
	host.node = restarted
	host.stop(err)
	c.wait(10 * time.Second)

	host.delay = 5 * time.Second
	if err := host.giveUpTarget(); err == nil || !strings.Contains(err.Message, "has not answered yet") {
		t.Fatalf("while the target is slow: %v", err)
	}
	c.bucket = unreadable{}
	if c.wait(15 * time.Second); host.giveUpTarget() != nil {
		t.Error("a target that stays silent cannot be given up")
	}
}

func TestOnAFullTargetOnlyASmallBackupReplacesAnOverdueOne(t *testing.T) {
	for puts, wantReplaced := range map[int]bool{1: true, 10: false} {
		c, target := newClusterWithIncrements(t, 1)
		for i := range puts {
			noise := make([]byte, 500_000)
			_, _ = c.random.Read(noise)
			op := putOfSize(strconv.Itoa(i), 1)
			op.Value = wire.JSON(noise)
			c.do(op)
		}
		c.call(wire.Call{Verb: wire.TakeBackup})
		c.wait(15 * time.Second)
		last := c.backups()[1].Time
		full := &sizedTarget{Bucket: target.Bucket}
		c.bucket, full.size = full, full.used()
		c.do(eraseKey("other"))
		full.size += 1 << 20 // which the pieces of the reserve leave over
		c.keepBackupsFor10s()
		if c.wait(time.Minute); (c.backups()[0].Time > last) != wantReplaced {
			t.Errorf("with %d puts, the backups are %+v, and the problem is %q", puts, c.backups(), c.problem())
		}
	}
}

// A new leader first waits to hear of the nodes' keys, and looks again and again meanwhile.
func TestACallThatHasWaitedForANewLeaderWaitsOnceForTheTarget(t *testing.T) {
	c := newCluster(t, 3)
	c.setTarget()
	c.controlLeader().kill()
	leader := c.controlLeader()
	c.loses = func(_, _ wire.NodeID, letter wire.Letter) bool { return letter.Topic == wire.ProbedTopic } // so no pulse counts
	began := c.now
	set := &wire.BackupCall{Target: wire.Target{Location: "/backups", LagSeconds: 9}}
	reply := ask[wire.Reply](leader, wire.ControlFrame, wire.Call{Cluster: c.id, Verb: wire.SetTarget, Backup: set})
	if took := c.now - began; reply.Err != nil || took > 5*time.Second {
		t.Errorf("after %v the reply is %s", took, wire.JSON(reply))
	}
}
