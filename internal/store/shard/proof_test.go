package shard_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// prove returns what a leader would refuse a request with, instead of logging it.
func (b *bench) prove(req *wire.Request) *memory.Error {
	refusal, _ := b.proveInSlices(req)
	return refusal
}

func (b *bench) proveInSlices(req *wire.Request) (_ *memory.Error, slices int) {
	p, slices := b.proof(b.now, req)
	if p == nil {
		return nil, 0
	}
	return p.Refusal, slices
}

func (r *replica) proof(present memory.Time, req *wire.Request) (p *shard.Proof, slices int) {
	for p = r.state.NewProof(req); p != nil && !p.Done; slices++ {
		r.view(func(rows packed.Reader) {
			if err := r.state.Prove(rows, p, present); err != nil {
				r.Fatal(err)
			}
		})
	}
	return p, slices
}

// aim makes an erase's entry what a leader logs from store floor 5 on, and returns its refusal.
func (r *replica) aim(present memory.Time, req *wire.Request, e *wire.Entry) *memory.Error {
	if !req.Erases() || r.state.StoreFence() < memory.PlainVersion {
		return nil
	}
	p, _ := r.proof(present, req)
	if p != nil && p.Refusal != nil {
		r.state.LogRefusal(e, req, p.Refusal)
		return p.Refusal
	}
	e.Aim = r.state.Aim(p)
	return nil
}

// asLeader answers a request by its proof, and then by the log.
func (b *bench) asLeader(owner string, ops ...wire.Op) *memory.Error {
	req := b.request(owner, ops...)
	if refusal := b.prove(req); refusal != nil {
		return refusal
	}
	return b.send(req).Err
}

func (b *bench) leadsTo(code memory.Code, words, owner string, ops ...wire.Op) {
	b.Helper()
	if err := b.asLeader(owner, ops...); err == nil && code != "" || err != nil && (err.Code != code || !strings.Contains(err.Message, words)) {
		b.Fatalf("got %v, want %q with the words %q", err, code, words)
	}
}

// sketched reads "owner@a/b#key", of which any part may be missing.
func sketched(text string) (p wire.Pattern) {
	if owner, rest, ok := strings.Cut(text, "@"); ok {
		p.Owner, text = &owner, rest
	}
	if rest, key, ok := strings.Cut(text, "#"); ok {
		p.Key, text = &key, rest
	}
	if text != "" {
		p.Namespace = new(append([]string{}, ns(text).Labels()...))
	}
	return p
}

// rekey runs migrations such as "a>b", which is committed, and "a<b", which is rolled back.
func (b *bench) rekey(story string) (all []wire.Migration) {
	for text := range strings.FieldsSeq(story) {
		at := strings.IndexAny(text, "<>")
		m := wire.Migration{Name: text, Version: 2, From: sketched(text[:at]), To: sketched(text[at+1:])}
		if all = append(all, m); text[at] == '>' {
			b.committed(m)
		} else {
			b.rolledBack(m)
		}
	}
	return all
}

func TestAnEraseThatTheLogWouldGetWrongIsRefused(t *testing.T) {
	for _, story := range []struct {
		floor          memory.Version
		saved, rekeys  string
		erase, current wire.Op // by the name in doubt, and by the one that the refusal leads to
		words, left    string
	}{
		{3, "chat/facts/1 turns/1", "chat/facts>chat/memories turns#{i}>chat#turn:{i}",
			eraseNamespace("chat/facts"), eraseNamespace("chat/memories"), `["chat", "memories"]`, "chat/turn:1"},
		{3, "chat/facts/1 turns/facts/1", "chat/facts>chat/memories turns#{i}<chat#turn:{i}",
			eraseNamespace("chat/facts"), eraseNamespace("chat/memories"), `["chat", "memories"]`, "turns/facts/1"},
		{3, "notes/1 drafts/1", "notes>archive drafts>drafts/v2 drafts<notes",
			eraseNamespace("notes"), eraseNamespace("archive"), `["archive"]`, "drafts/v2/1"},
		{3, "notes/1 other/1", "notes>archive users/{u}/prefs<{u}/prefs",
			eraseNamespace("notes"), eraseNamespace("archive"), `["archive"]`, "other/1"},
		{3, "chat/facts/1 notes/facts/1", "chat>chat/v2 notes#{i}<chat#note:{i}",
			eraseNamespace("chat/facts"), eraseNamespace("chat/v2/facts"), `["chat", "v2", "facts"]`, "notes/facts/1"},
		{3, "chat/facts/1 drafts/facts/1", "chat/facts>facts chat>talk talk>chat drafts<chat",
			on(wire.EraseKey, "chat/facts/1"), on(wire.EraseKey, "facts/1"), `["facts"]`, "drafts/facts/1"},
		{2, "chat/facts/1 other/1", "chat>chat/v2 chat>talk talk>chat",
			eraseNamespace("chat/facts"), eraseNamespace("chat/v2/facts"), `["chat", "v2", "facts"]`, "other/1"},
	} {
		t.Run(story.rekeys, func(t *testing.T) {
			b := newBenchAt(t, story.floor)
			b.keep("ana", strings.Fields(story.saved)...)
			b.rekey(story.rekeys)
			b.fenceStore(memory.PlainVersion)
			if err := b.prove(b.request("ana", story.erase)); err == nil || !strings.Contains(err.Message, story.words) {
				t.Errorf("got %v, want a refusal that leads to %s", err, story.words)
			}
			b.leadsTo("", "", "ana", story.current)
			b.holds("ana", story.left)
		})
	}
}

func TestAnEraseByARetiredOwnerMissesNothingThatItShowed(t *testing.T) {
	b := newBenchAt(t, memory.StrictVersion)
	b.keep("trial:ana", "chat/facts/1", "chat/2")
	b.rekey("trial:{i}@>paid:{i}@ chat/facts>facts")
	b.leadsTo(memory.Conflict, `["facts"] of "paid:ana"`, "trial:ana", eraseNamespace("chat"))
	b.holds("paid:ana", "chat/2", "facts/1")
	b.leadsTo("", "", "paid:ana", eraseNamespace("facts"))
	b.leadsTo(memory.Conflict, `"chat/facts>facts"`, "trial:ana", eraseNamespace("chat"))
	b.leadsTo("", "", "paid:ana", eraseNamespace("chat"))
	b.holds("paid:ana")
}

func TestAKeyThatCameBackToItsOwnRecordIsInNoDoubt(t *testing.T) {
	for _, undo := range []string{"archive>notes", "archive<notes"} {
		b := newBenchAt(t, memory.MendedVersion)
		b.keep("trial:ana", "notes/1")
		b.rekey("notes>archive trial:{i}@>paid:{i}@ " + undo)
		b.leadsTo("", "", "trial:ana", on(wire.EraseKey, "notes/1"))
		b.holds("paid:ana")
	}
}

func TestTheWorkOfAnEraseGrowsEvenlyWithRekeysThereAndBack(t *testing.T) {
	work := func(trips int) float64 {
		b := newBench(t)
		for range trips {
			b.rekey("notes>archive archive>notes")
		}
		return testing.AllocsPerRun(3, func() { b.ok("ana", on(wire.EraseKey, "notes/1")) })
	}
	if few, many := work(10), work(40); many > 5*few {
		t.Errorf("an erase takes %v allocations after 20 re-keys, and %v after 80", few, many)
	}
}

func TestANamespaceThatCameBackWithOtherRecordsIsInDoubt(t *testing.T) {
	b := newBenchAt(t, memory.MendedVersion)
	b.keep("trial:ana", "notes/1", "other/1")
	b.rekey("trial:{i}@>paid:{i}@ notes>archive other>archive/other archive>notes")
	b.leadsTo(memory.Conflict, "List", "trial:ana", eraseNamespace("notes"))
}

// Patterns cannot rule out that an owner was called "r3:ana" before the first re-key, and the proof looks for no such
// owner. Harsh seed 1000408756 meets this.
func TestAWithdrawnOwnersNameThatNobodyElseHadIsInNoDoubtAtFloor2(t *testing.T) {
	if openbug.Reproduces(t, "it has belonged to different records") {
		return
	}
	b := newBenchAt(t, memory.DerivedVersion)
	b.keep("ana", "notes/1", "notes/2")
	b.rekey("{i}@>r2:{i}@ r2:{i}@<r3:{i}@")
	b.fenceStore(memory.StoreVersion).leadsTo("", "", "r3:ana", on(wire.EraseKey, "notes/1"))
	b.holds("r2:ana", "notes/2")
}

// The shard of ana holds the same here as in the test above, and the other owner may be on any.
func TestAWithdrawnOwnersNameThatAnotherHadIsInDoubtAtFloor2(t *testing.T) {
	b := newBenchAt(t, memory.DerivedVersion)
	b.keep("ana", "notes/1", "notes/2")
	b.keep("r3:ana", "notes/1")
	b.rekey("{i}@>r2:{i}@ r2:{i}@<r3:{i}@")
	b.fenceStore(memory.StoreVersion).leadsTo(memory.Conflict, "different records", "r3:ana", on(wire.EraseKey, "notes/1"))
}

func TestAnOwnersNameThatPassedOnAtFloor4IsInNoDoubtAfterAnUpgrade(t *testing.T) {
	for _, story := range []string{"r2:{i}@<r3:{i}@", "r2:{i}@>r3:{i}@ r3:{i}@>r2:{i}@"} {
		b := newBenchAt(t, memory.DerivedVersion)
		b.keep("ana", "notes/1", "notes/2")
		b.rekey("{i}@>r2:{i}@")
		b.fenceStore(memory.MendedVersion).rekey(story)
		b.reload()
		b.leadsTo("", "", "r3:ana", on(wire.EraseKey, "notes/1"))
		b.holds("r2:ana", "notes/2")
	}
}

func TestAnOwnersNameThatPassedOnAtFloor4IsInNoDoubtAfterARestore(t *testing.T) {
	for _, phases := range [][]wire.Phase{{wire.Commit}, nil} { // the backup is taken after the re-key, or during it
		k := newKeptAt(t, 1)
		k.fenceStore(memory.MendedVersion).keep("ana", "notes/1", "notes/2")
		k.rekey("{i}@>r2:{i}@")
		passing := wire.Migration{Name: "passing", Version: 2, From: sketched("r2:{i}@"), To: sketched("r3:{i}@")}
		k.run(passing, append([]wire.Phase{wire.Check, wire.Move}, phases...)...)
		k.backUp()
		n := k.restored()
		n.orders.Migration = &wire.MigrationOrder{Seq: 2, Step: 2} // a restore counts anew
		if phases == nil {
			n.run(passing, wire.Commit)
		}
		n.rekey("r3:{i}@>r4:{i}@")
		n.leadsTo("", "", "r3:ana", on(wire.EraseKey, "notes/1"))
		n.holds("r4:ana", "notes/2")
	}
}

// The check at floor 4 finds nobody who has lost the name before.
func TestAnOwnersNameThatPassedOnAtFloor2StaysInDoubtAfterARepeatAtFloor4(t *testing.T) {
	b := newBenchAt(t, memory.DerivedVersion)
	b.keep("ana", "notes/1")
	b.keep("r3:ana", "notes/1")
	b.rekey("{i}@>r2:{i}@ r2:{i}@<r3:{i}@")
	b.fenceStore(memory.MendedVersion).rekey("r2:{i}@<r3:{i}@")
	b.leadsTo(memory.Conflict, "different records", "r3:ana", on(wire.EraseKey, "notes/1"))
}

// When trial:ana was last live, notes/1 was what had been drafts/1, and not the record that has come back to it.
func TestAKeyThatWentBackSinceItsOwnersNameWasRetiredIsInDoubt(t *testing.T) {
	for between, code := range map[string]memory.Code{"drafts>notes": memory.Conflict, "drafts>other": ""} {
		b := newBenchAt(t, memory.DerivedVersion)
		b.keep("trial:ana", "notes/1")
		b.rekey("notes>archive " + between + " trial:{i}@>paid:{i}@ archive>notes")
		b.fenceStore(memory.MendedVersion).leadsTo(code, "", "trial:ana", on(wire.EraseKey, "notes/1"))
		if code != "" {
			b.holds("paid:ana", "notes/1")
			b.leadsTo("", "", "paid:ana", on(wire.EraseKey, "notes/1"))
		}
		b.holds("paid:ana")
	}
}

func TestANamespaceStaysRetiredForListsThoughItsParentComesBack(t *testing.T) {
	for story, words := range map[string]string{
		"b/b>x b>z z>b":         `use ["x"]`,
		"b/b>x b>z x>y z>b y>w": `use ["w"]`,
		"b>d b>e e>b":           `use ["d", "b"]`,
		"b/b>x b>z x>z/b z>b":   "", // it is live again
		"b>z z>b":               "",
	} {
		for floor := memory.DerivedVersion; floor <= memory.MendedVersion; floor++ {
			b := newBenchAt(t, floor)
			b.rekey(story)
			err := b.send(b.request("ana", list("b/b", 10))).Err
			if (err == nil) != (words == "") || err != nil && (err.Code != memory.NameRetired || !strings.Contains(err.Message, words)) {
				t.Errorf("after %s at floor %d: got %v, want %q", story, floor, err, words)
			}
		}
	}
}

func TestANamespaceThatIsLiveOnlyBelowIsListedAsEmpty(t *testing.T) {
	for _, story := range []string{"app/chat>app/chat/turns app>app/v2 app/v2/chat>app/talk", "app>app/v2 app/v2/chat>app/talk/turns"} {
		for floor := memory.DerivedVersion; floor <= memory.MendedVersion; floor++ {
			b := newBenchAt(t, floor)
			b.rekey(story)
			if err := b.send(b.request("ana", list("app/talk", 10))).Err; err != nil {
				t.Errorf("after %s at floor %d: got %v", story, floor, err)
			}
		}
	}
}

func TestABatchAppliesAsInVersion2ThoughItListsANamespaceThatIsLiveOnlyBelow(t *testing.T) {
	b := newBenchAt(t, memory.DerivedVersion)
	b.rekey("app>app/v2 app/v2/chat>app/talk/turns")
	b.refused(memory.NameRetired, b.request("ana", list("app/talk", 10), put("other/1", `{}`, forever)))
}

func TestANamespaceStaysRetiredForListsThoughItsParentComesBackWithItsKeys(t *testing.T) {
	b := newBenchAt(t, memory.MendedVersion)
	b.rekey("b/b>x b#{i}>z#n:{i} z#n:{i}>b#{i}")
	b.refused(memory.NameRetired, b.request("ana", list("b/b", 10)))
}

func TestABatchAppliesAsInVersion2ThoughItListsANamespaceWhoseParentCameBack(t *testing.T) {
	b := newBenchAt(t, memory.DerivedVersion)
	b.rekey("b/b>x b>z z>b")
	b.leadsTo("", "", "ana", list("b/b", 10), put("other/1", `{}`, forever))
	b.holds("ana", "other/1")
}

func TestAnOwnersNameThatCameBackBrieflyMeansNoLessThanItDid(t *testing.T) {
	b := newBenchAt(t, memory.StrictVersion)
	b.keep("trial:ana", "chat/facts/1", "chat/2")
	b.rekey("trial:{i}@>paid:{i}@ chat/facts>facts chat>talk paid:{i}@<trial:{i}@")
	b.leadsTo(memory.Conflict, `["facts"] of "paid:ana"`, "trial:ana", eraseNamespace("chat"))
}

func TestANamespaceThatARollbackLeftIsNotRefusedForItsOwnersSize(t *testing.T) {
	for _, floor := range []memory.Version{memory.MendedVersion, memory.PlainVersion} {
		newBenchAt(t, floor).eraseWhatARollbackLeft()
	}
}

func (b *bench) eraseWhatARollbackLeft() {
	b.keep("ana", "notes/n:oldest")
	b.fill("ana", "notes", 1500, forever)
	b.rekey("notes#n:{i}<episodic#note:{i}")
	b.leadsTo(memory.Conflict, `["notes"]`, "ana", eraseNamespace("episodic"))
	b.leadsTo("", "", "ana", on(wire.EraseKey, "notes/n:oldest"))
	b.leadsTo("", "", "ana", eraseNamespace("episodic"))
}

func TestAProofCountsThePutsOfItsOwnBatch(t *testing.T) {
	b := newBenchAt(t, memory.StrictVersion)
	b.rekey("chat/facts>facts chat>talk talk>chat drafts<chat")
	home, erase := put("facts/home", `{}`, forever), on(wire.EraseKey, "chat/facts/home")
	b.leadsTo(memory.Conflict, `["facts"]`, "ana", home, erase)
	b.leadsTo("", "", "ana", erase, home)
	b.holds("ana", "facts/home")
}

func TestAPutOfARetiredNamePutsNoEraseOfItsBatchInDoubt(t *testing.T) {
	b := newBenchAt(t, memory.MendedVersion)
	b.rekey("a{id}@notes>notes/a notes/a#{id}>notes/b#b:{id} notes/b>notes/c a{id}@notes/c<notes/d notes/c<e notes/c<notes/f")
	plain, erase := put("notes/c/b:k", `{}`, forever), on(wire.EraseKey, "notes/b/b:k")
	derived := put("notes/d/b:k", `{}`, forever)
	derived.Sources = []memory.Source{{Namespace: erase.Namespace, Key: erase.Key}}
	b.leadsTo(memory.NameRetired, "operation 1", "ana", derived, erase)
	b.leadsTo("", "", "ana", plain, erase)
}

func TestAnEraseThatSpellsOutTheOwnerLabelMissesNothingDerived(t *testing.T) {
	for floor := memory.DerivedVersion; floor <= memory.StoreVersion; floor++ {
		t.Run(fmt.Sprint("floor ", floor), func(t *testing.T) {
			b := newBenchAt(t, floor)
			b.ok("ana", put("memories/{owner}/turns/1", `{}`, ttl(time.Minute)))
			b.ok("ana", deriving("facts/a", source("memories/{owner}/turns/1")))
			b.wait(2 * time.Minute)
			b.sweep()
			for _, op := range []wire.Op{eraseNamespace("memories/ana"), eraseNamespace("memories/ana/turns"), on(wire.EraseKey, "memories/ana/turns/1")} {
				b.leadsTo(memory.InvalidRequest, "{owner}", "ana", op)
			}
			b.leadsTo("", "", "ana", eraseNamespace("memories/ana/notes"))
			b.leadsTo("", "", "ana", eraseNamespace("memories/{owner}/turns"))
			b.holds("ana")
		})
	}
}

func TestARetiredOwnersNamespaceIsInDoubtOnceALaterRekeyHasTouchedIt(t *testing.T) {
	for _, away := range []string{"trial:{i}@>paid:{i}@ notes>archive ", "notes>archive trial:{i}@>paid:{i}@ ", "notes>archive archive<notes trial:{i}@>paid:{i}@ "} {
		for undo, current := range map[string]string{"archive>notes": "notes", "archive<notes": "archive"} {
			b := newBench(t)
			b.keep("trial:ana", "notes/1", "other/1")
			b.rekey(away + undo)
			b.leadsTo(memory.Conflict, undo, "trial:ana", eraseNamespace("notes"))
			b.holds("paid:ana", "other/1", current+"/1")
			b.leadsTo("", "", "paid:ana", eraseNamespace("notes"))
			b.holds("paid:ana", "other/1")
		}
	}
}

func TestAnEraseByTheOldNamesOfAnOwnerAndOfANamespaceWorks(t *testing.T) {
	for _, story := range []string{"trial:{i}@>paid:{i}@ notes>archive", "notes>archive trial:{i}@>paid:{i}@ archive>attic"} {
		b := newBench(t)
		b.keep("trial:ana", "notes/1", "other/1")
		b.rekey(story)
		b.leadsTo("", "", "trial:ana", eraseNamespace("notes"))
		b.holds("paid:ana", "other/1")
	}
}

func TestARetiredNamespaceIsInDoubtOnceItsParentCameBack(t *testing.T) {
	b := newBench(t)
	b.keep("ana", "b/b/1")
	b.rekey("b/b>x b>z z>b")
	b.leadsTo(memory.Conflict, `"z>b"`, "ana", eraseNamespace("b/b"))
	b.holds("ana", "x/1")
	b.leadsTo("", "", "ana", eraseNamespace("x"))
	b.holds("ana")
}

func TestAProofSearchesAnOwnerOfAnySizeInSlices(t *testing.T) {
	b := newBench(t)
	b.keep("ana", "notes/n:oldest")
	b.fill("ana", "notes", 3000, forever)
	b.rekey("notes#n:{i}<episodic#note:{i}")
	b.leadsTo(memory.Conflict, `["notes"]`, "ana", eraseNamespace("episodic"))
	b.leadsTo("", "", "ana", on(wire.EraseKey, "notes/n:oldest"))
	if refusal, slices := b.proveInSlices(b.request("ana", eraseNamespace("episodic"))); refusal != nil || slices < 5 {
		t.Errorf("got %v after %d slices", refusal, slices)
	}
}

// Store version 4 takes chat for retired here.
func TestAnEraseThatVersion4WouldAimOtherwiseIsAimedRight(t *testing.T) {
	b := newBenchAt(t, memory.MendedVersion)
	b.keep("ana", "chat/1", "turns/1")
	b.rekey("/>v2 {r}/turns>chat/{r}")
	b.fenceStore(memory.PlainVersion).leadsTo("", "", "ana", eraseNamespace("chat"))
	b.holds("ana", "v2/chat/1")
}

func TestAnEraseThatARekeyOvertakesIsProvedAnew(t *testing.T) {
	b := newBench(t)
	b.keep("ana", "notes/1")
	b.rekey("x>y")
	req := b.request("ana", eraseNamespace("notes"))
	e := writeEntry(req)
	if refusal := b.aim(b.now, req, e); refusal != nil {
		t.Fatal(refusal)
	}
	b.rekey("notes>archive")
	var logged wire.Entry
	must(0, codec.Decode(codec.Append(nil, e), &logged))
	if resp := b.apply(b.tick(), &logged).Response; resp.Err == nil || resp.Err.Code != memory.Unavailable || resp.Settled {
		t.Fatalf("the stale entry gets %+v", resp)
	}
	b.holds("ana", "archive/1")
	if err := b.send(req).Err; err != nil {
		t.Fatal(err)
	}
	b.holds("ana")
}

func TestAListOfANamespaceInDoubtIsRefusedOnlyIfItHasNoRecord(t *testing.T) {
	b := newBench(t)
	b.rekey("a/v/v>b a/v#{k}>a#m:{k}")
	b.keep("ana", "a/v/m:m:k")
	filtered := list("a/v", 10)
	filtered.Filter = []byte(`{"n": 1}`)
	b.ok("ana", filtered)
	b.refused(memory.NameRetired, b.request("bo", filtered))
}

func TestARolledBackReleaseErasesALiveNamespaceUnlessItMayMeanOtherRecords(t *testing.T) {
	b := newBench(t)
	b.keep("ana", "notes/1", "episodic/other")
	b.keep("bo", "drafts/1", "episodic/other")
	b.version = b.rekey("notes#{i}<episodic#note:{i}")[0].Version
	b.leadsTo("", "", "bo", eraseNamespace("episodic"))
	b.holds("bo", "drafts/1")

	b.leadsTo(memory.Conflict, "by key", "ana", eraseNamespace("episodic"))
	b.holds("ana", "episodic/other", "notes/1")
	b.version++
	b.leadsTo("", "", "ana", eraseNamespace("episodic"))
	b.holds("ana", "notes/1")
}
