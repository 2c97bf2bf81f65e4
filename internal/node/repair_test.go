package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/loss"
	"github.com/lanternway/lethe/internal/control/repair"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A wreck is a cluster of five whose shard is about to lose two of its nodes.
type wreck struct {
	*cluster
	objects  *failingTarget
	survivor *member
	lost     []*member
}

// newWreck has a backup of what save has saved.
func newWreck(t *testing.T, save func(*cluster)) *wreck {
	w := &wreck{cluster: newCluster(t, 5)}
	w.wait(5 * time.Second)
	save(w.cluster)
	w.objects = w.setTarget()
	w.until("the first backup is complete", func() bool { return len(w.backups()) > 0 && w.backups()[0].Complete })
	replicas := w.knownMap().Shards[0].Replicas
	w.lost, w.survivor = []*member{w.members[replicas[0]-1], w.members[replicas[1]-1]}, w.members[replicas[2]-1]
	return w
}

func saving(keys ...string) func(*cluster) {
	return func(c *cluster) {
		for _, key := range keys {
			c.do(put(key, time.Hour))
		}
	}
}

// loseAfter has the survivor miss something, and then the other two die.
func (w *wreck) loseAfter(missed func()) {
	w.wait(time.Second)
	w.survivor.kill()
	missed()
	for _, m := range w.lost {
		m.kill()
	}
	w.survivor.start()
	w.wait(3 * time.Second)
}

func (w *wreck) survey() (*repair.Plan, error) {
	return repair.Survey(w.founders, []wire.NodeID{w.lost[0].id, w.lost[1].id}, w.askAll)
}

func (w *wreck) askAll(nodes []wire.Member, call wire.NodeCall) (answers []loss.Answer) {
	for _, listed := range nodes {
		answer := loss.Answer{Node: listed, Err: errors.New("it is down")}
		if m := w.members[listed.ID-1]; m.node != nil {
			answer.Reply, answer.Err = new(ask[wire.NodeReply](m, wire.NodeFrame, call)), nil
		}
		answers = append(answers, answer)
	}
	return answers
}

func (w *wreck) repair() []repair.Shard {
	w.Helper()
	plan, err := w.survey()
	if err != nil {
		w.Fatal(err)
	}
	w.call(wire.Call{Verb: wire.RepairShards, Repair: &plan.Call})
	w.until("the shards are repaired", func() bool { return len(plan.Follow()) == 0 })
	return plan.Shards
}

func (w *wreck) awaitThreeReplicas() {
	w.until("the shard has three replicas", func() bool { return w.leader() != nil && len(w.knownMap().Shards[0].Replicas) == 3 })
}

func touchFor(key string, ttl time.Duration) wire.Op {
	return wire.Op{Kind: wire.Touch, Key: key, Lifetime: memory.Lifetime{TTL: ttl}}
}

func TestARepairLosesOnlyThePutsThatItsSurvivorMissed(t *testing.T) {
	summary := put("summary", time.Hour)
	summary.Sources = []memory.Source{{Key: "source"}}
	w := newWreck(t, func(c *cluster) {
		saving("kept", "erased", "shortened", "source")(c)
		c.do(summary)
		for i := range 1500 { // more than one batch
			c.do(in("notes", put(fmt.Sprint(i), time.Hour)))
		}
	})
	var lostPut wire.Result
	var receipt wire.Op
	var lostAt memory.Time
	w.loseAfter(func() {
		lostAt = dawn.Add(w.now)
		w.do(eraseKey("erased"))
		receipt = w.leader().guessReceipt(1)
		w.do(eraseKey("source"))
		w.do(in("notes", wire.Op{Kind: wire.EraseNamespace}))
		w.do(touchFor("shortened", 30*time.Second))
		lostPut = w.do(put("lost", time.Hour))
	})

	if s := w.repair()[0]; s.Time > lostAt || s.Missed != 4 {
		t.Errorf("it reports %+v; the first lost write was at %s", s, lostAt)
	}
	for key, records := range map[string]int{"kept": 1, "shortened": 1, "erased": 0, "source": 0, "summary": 0, "lost": 0} {
		w.expect(key, records)
	}
	if left := w.do(in("notes", wire.Op{Kind: wire.List, Limit: 10})); left.Records.Len() > 0 {
		t.Error("an erased namespace is back")
	}
	if next := w.do(put("new", time.Hour)); next.Revision <= lostPut.Revision || next.Epoch != lostPut.Epoch {
		t.Errorf("after %+v comes %+v", lostPut, next)
	}
	w.awaitThreeReplicas()
	w.wait(30 * time.Second)
	w.expect("shortened", 0)

	w.owner = ""
	var purge wire.Purge
	if err := codec.Decode(w.do(receipt).Report, &purge); err != nil || purge.At != 0 || len(purge.Replicas) != 5 {
		t.Errorf("the receipt must wait for the lost disks too, and says %+v, %v", purge, err)
	}
}

func TestARecordThatHasLeftItsThreadEndsAloneAfterARepair(t *testing.T) {
	w := newWreck(t, func(c *cluster) {
		for _, key := range []string{"leaves", "stays"} {
			turn := in("thread", put(key, time.Hour))
			turn.ExpiresWith = new(turn.Namespace)
			c.do(turn)
		}
	})
	w.loseAfter(func() { w.do(in("thread", put("leaves", time.Minute))) })
	w.repair()
	for _, want := range []int{2, 1} {
		if left := w.do(in("thread", wire.Op{Kind: wire.List, Limit: 10})); left.Records.Len() != want {
			t.Errorf("%d records are left, want %d", left.Records.Len(), want)
		}
		w.wait(time.Minute)
	}
}

func TestARepairKeepsAnOwnerClosed(t *testing.T) {
	w := newWreck(t, saving("k"))
	w.loseAfter(func() { w.do(wire.ClosingErase()) })
	w.repair()
	w.expect("k", 0)
	again := put("k", time.Hour)
	again.IfEpoch = new(uint64(1))
	if code := w.codeOf(w.owner, again); code != memory.OwnerClosed {
		t.Errorf("a put gets %q", code)
	}
}

func TestARetryOfALostPutRevivesNothing(t *testing.T) {
	w := newWreck(t, saving())
	var retry []byte
	w.loseAfter(func() {
		retry = w.request(put("k", time.Hour))
		w.until("a node serves", func() bool { return w.leader() != nil })
		if code := w.leader().begin(bytes.Clone(retry))(); code != "" {
			t.Fatal(code)
		}
		w.do(eraseKey("k"))
	})
	w.repair()
	if code := w.leader().begin(retry)(); code != memory.RecentlyErased {
		t.Errorf("the retry gets %q", code)
	}
	meant := put("k", time.Hour)
	meant.IfEpoch = new(uint64(1))
	if code := w.codeOf(w.owner, meant); code != "" {
		t.Errorf("a put that names the epoch gets %q", code)
	}
}

// A run must hear that its data was erased, and not that it should send the put again.
func TestWorkFromBeforeAMissedEraseIsStale(t *testing.T) {
	w := newWreck(t, saving("k"))
	var first wire.Response
	if err := codec.Decode(w.leader().exchange(w.request(put("other", time.Hour))), &first); err != nil {
		t.Fatal(err)
	}
	w.loseAfter(func() { w.do(eraseKey("k")) })
	w.repair()

	late, unconditional := put("k", time.Hour), put("k", time.Hour)
	late.IfOwnerEpoch, unconditional.IfEpoch = new(uint64(0)), new(uint64(wire.LastEpoch))
	if code := w.codeOf(w.owner, late); code != memory.StaleEpoch {
		t.Errorf("a put with if_owner_epoch gets %q", code)
	}
	if code := w.codeOf(w.owner, unconditional); code != memory.RecentlyErased {
		t.Errorf("a put whose if_epoch cannot fail gets %q", code)
	}
	guarded := w.newRequest(put("k", time.Hour))
	guarded.Guard = &wire.Guard{OwnerID: first.Place}
	if code := w.leader().begin(guarded.Frame())(); code != memory.StaleEpoch {
		t.Errorf("a guarded put gets %q", code)
	}
}

func TestARestoreAfterARepairGoesByNoLostExtension(t *testing.T) {
	w := newWreck(t, saving("k", "other"))
	w.do(touchFor("k", 20*time.Second))
	w.loseAfter(func() {
		w.do(touchFor("k", time.Hour))
		owner := w.owner
		w.owner = "another"
		w.do(eraseKey("none")) // which takes the extension's note to the target, and not the record
		w.owner = owner
	})
	w.repair()
	w.wait(20 * time.Second)
	if w.expect("k", 0); w.restorable(w.objects) != 1 {
		t.Error("a restore brings back what has expired in the repaired shard")
	}
	maps.DeleteFunc(w.objects.Bucket, func(name string, _ []byte) bool { return strings.Contains(name, "/increments-") })
	if w.restorable(w.objects) != 1 {
		t.Error("without the patch that follows a repair, a restore brings it back")
	}
}

func TestARefusedRepairChangesNothing(t *testing.T) {
	for cause, harm := range map[string]func(*wreck){
		"has no backup target": func(w *wreck) {
			clear(w.objects.Bucket)
			w.until("the target is gone", func() bool {
				return w.call(wire.Call{Verb: wire.StopBackups, Backup: &wire.BackupCall{TargetLost: true}}).Backups.State == wire.NoTarget
			})
		},
		"has missed a change of policies": func(w *wreck) {
			policy := &wire.Policy{Namespace: memory.NewNamespace("notes"), MaxTTLSeconds: 1, Version: 1}
			w.until("the policy is active", func() bool {
				return w.call(wire.Call{Verb: wire.SetPolicy, Policy: policy}).Policy.State == wire.PolicyActive
			})
		},
		"has missed a split": func(w *wreck) { w.split() },
		"has missed":         func(w *wreck) { w.reach(wire.Moved, moveNotes) },
		"the evidence has a gap": func(w *wreck) {
			w.do(eraseKey("k"))
			maps.DeleteFunc(w.objects.Bucket, func(name string, _ []byte) bool { return strings.Contains(name, "/notes/") })
		},
	} {
		w := newWreck(t, saving("k"))
		w.loseAfter(func() { harm(w) })
		objects := len(w.objects.Bucket)
		if _, err := w.survey(); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("the refusal must say that it %s: %v", cause, err)
		}
		if len(w.objects.Bucket) != objects || len(w.survivor.state().Lost) > 0 {
			t.Errorf("a repair that %s has left a trace", cause)
		}
	}
}

func TestARepairIsRefusedWhileANodeRuns(t *testing.T) {
	w := newWreck(t, saving())
	w.lost[0].kill()
	if _, err := w.survey(); !errors.Is(err, memory.Conflict) || !strings.Contains(err.Error(), "is not lost") {
		t.Error(err)
	}
}

func TestARepairThatNamesTooFewNodesSaysWhichAreSilent(t *testing.T) {
	w := newWreck(t, saving())
	w.loseAfter(func() {})
	for _, named := range [][]wire.NodeID{nil, {w.lost[0].id}} {
		if _, err := repair.Survey(w.founders, named, w.askAll); err == nil || !strings.Contains(err.Error(), "do not answer") {
			t.Errorf("with nodes %v: %v", named, err)
		}
	}
}

func TestARepairIsRefusedWhileOneOfThreeControlVotersWaitsForALostOne(t *testing.T) {
	w := &wreck{cluster: newCluster(t, 4)}
	w.wait(5 * time.Second)
	w.lost, w.survivor = []*member{w.members[1], w.members[3]}, w.members[0]
	w.loseAfter(func() { w.survivor.witness = nil })
	if _, err := w.survey(); err == nil || !strings.Contains(err.Error(), "declare-lost 2") {
		t.Error(err)
	}
}

// The operator was wrong: the two are only cut off, and are a majority of the old roster.
func TestTheLostNodesConfirmNoEraseAndStopOnceTheyAreHeard(t *testing.T) {
	w := newWreck(t, saving("k"))
	w.do(eraseKey("none"))
	w.wait(time.Second)
	disk := w.lost[0].disk.Copy().Snapshot()
	defer disk.Close()
	state, err := shard.Load(disk, 1, memory.StoreVersion)
	if err != nil {
		t.Fatal(err)
	}
	theirs := backup.Shipment{Watch: *state.Watch(state.Journal())}
	if err := errors.Join(theirs.Sees(w.objects, 0, theirs.Last.Note), theirs.Check(w.objects)); err != nil {
		t.Fatal(err)
	}

	w.loseAfter(func() {})
	w.repair()
	if theirs.Sees(w.objects, 0, theirs.Last.Note) == nil || theirs.Ship(w.objects) == nil {
		t.Error("they can confirm an erase, which the repaired shard will never see")
	}
	for _, m := range w.lost {
		m.mayStop = true
		m.start()
	}
	w.until("they stop", func() bool {
		return errors.Is(w.lost[0].stopped, node.ErrDeclaredLost) && errors.Is(w.lost[1].stopped, node.ErrDeclaredLost)
	})
}

// A heldTarget keeps back the runs of notes, which land when they are let go.
type heldTarget struct {
	backup.Bucket
	late map[string][]byte
}

func (h heldTarget) Put(name string, data []byte) error {
	if !strings.Contains(name, "/notes/") {
		return h.Bucket.Put(name, data)
	}
	h.late[name] = data
	return errors.New("no answer")
}

func TestAShipmentThatLandsAfterARepairSpoilsNoRestore(t *testing.T) {
	w := newWreck(t, saving("a", "b", "c"))
	held := heldTarget{w.objects, map[string][]byte{}}
	w.loseAfter(func() {
		w.expect("a", 1)
		w.bucket = held
		w.leader().try(eraseKey("a"))
	})
	w.bucket = w.objects
	w.repair()
	w.do(eraseKey("b"))
	if maps.Copy(w.objects.Bucket, held.late); len(held.late) == 0 || w.restorable(w.objects) != 2 {
		t.Error("a restore does not have just what the repaired shard has")
	}
}

// leaveOneVoter repairs the shard, and keeps it from getting more replicas.
func (w *wreck) leaveOneVoter() {
	w.loseAfter(func() {})
	w.loses = func(_, _ wire.NodeID, letter wire.Letter) bool {
		return letter.Group == 1 && letter.Topic == wire.OfferTopic
	}
	w.repair()
	w.wait(20 * time.Second) // the control group does without the lost nodes
}

func TestTheOnlyVoterProvesItsDiskAgainAfterAReboot(t *testing.T) {
	w := newWreck(t, saving("k"))
	w.leaveOneVoter()
	old := w.survivor.disk.Copy()
	w.do(eraseKey("k"))

	w.survivor.kill()
	w.survivor.disk, w.survivor.witness = old, nil
	w.survivor.start()
	if w.wait(10 * time.Second); w.leader() != nil {
		t.Fatal("it serves from a disk that may be old")
	}
	w.loses = nil
	w.repair()
	w.expect("k", 0)
	w.awaitThreeReplicas()
}

func TestARepeatedRepairKeepsWhatTheOnlyVoterHasConfirmed(t *testing.T) {
	w := newWreck(t, saving())
	w.leaveOneVoter()
	w.do(put("k", time.Hour))

	w.survivor.crash()
	w.survivor.witness = nil
	w.survivor.start()
	w.wait(10 * time.Second)
	w.repair()
	w.expect("k", 1)
}

// The lost nodes were only cut off, and their callers go on writing.
func TestARestoreTakesNoWritesOfTheLostNodes(t *testing.T) {
	w := newWreck(t, saving("a"))
	w.loseAfter(func() {})
	theirs := backup.Span{Range: wire.Everywhere, From: dawn.Add(w.now)}
	w.repair()
	w.wait(20 * time.Second)
	w.do(put("b", time.Hour))
	w.wait(3 * time.Second)

	theirs.To = dawn.Add(w.now)
	tray := backup.Tray{Stream: w.restorePlan().After, Backup: w.backups()[0].Time, Node: w.lost[0].id}
	if err := tray.Send(w.objects, []backup.Increment{{Span: theirs}}, theirs.To, 1); err != nil {
		t.Fatal(err)
	}
	w.restores(&parcelTarget{failingTarget: w.objects}, 2)
}

func TestARepairBesideAnOpenRekeyCanBeRolledBack(t *testing.T) {
	w := newWreck(t, func(c *cluster) {
		c.do(in("notes", put("kept", time.Hour)))
		c.do(in("notes", put("erased", time.Hour)))
	})
	rekey := *moveNotes.Migration
	rekey.Version = 2
	w.reach(wire.Moved, wire.Call{Verb: wire.StartMigration, Migration: &rekey})
	w.loseAfter(func() { w.do(in("prefs", eraseKey("erased"))) })
	w.repair()
	w.reach(wire.RolledBack, wire.Call{Verb: wire.RollBackMigration, Name: rekey.Name})
	if left := w.do(in("notes", wire.Op{Kind: wire.List, Limit: 10})); left.Records.Len() != 1 {
		t.Errorf("%d records are left, want 1", left.Records.Len())
	}
}

func TestARepairEndsASplitThatTheMapLacks(t *testing.T) {
	w := newWreck(t, saving("k"))
	w.loses = func(_, _ wire.NodeID, letter wire.Letter) bool { return letter.Group == child } // so it elects no leader
	w.orderSplit()
	w.until("the survivor has split", func() bool { return len(w.survivor.groups()) == 3 })
	w.loseAfter(func() {})
	w.loses = nil
	if shards := w.repair(); len(shards) != 2 {
		t.Errorf("it has repaired %+v", shards)
	}
	w.target = child
	w.expect("k", 1)
	w.do(eraseKey("k"))
}

func TestARepairKeepsAClosedNameReopened(t *testing.T) {
	w := newWreck(t, func(c *cluster) {
		c.owner = "new:ada"
		c.do(wire.ClosingErase())
		rename := wire.Migration{Name: "m", Version: 2, From: wire.Pattern{Owner: new("old:{id}")}, To: wire.Pattern{Owner: new("new:{id}")}}
		c.reach(wire.Moved, wire.Call{Verb: wire.StartMigration, Migration: &rename})
	})
	again := put("k", time.Hour)
	if code := w.codeOf(w.owner, again); code != wire.PastNeeded {
		t.Fatalf("a put before the reopening gets %q", code)
	}
	w.loseAfter(func() { w.do(wire.Op{Kind: wire.ReopenOwner}) })
	w.repair()
	if code := w.codeOf(w.owner, again); code != "" {
		t.Errorf("a put gets %q", code)
	}
}
