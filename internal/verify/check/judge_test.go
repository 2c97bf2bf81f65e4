package check_test

import (
	"encoding/json"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/verify/workload"
)

var seeds = flag.Uint64("seeds", 60, "how many histories of the sound store to judge")

var hunting = workload.Config{Adversarial: 0.8}

type flaw string

const (
	sound flaw = ""

	losesLastWrites flaw = "loses its last writes in a crash"
	losesRows       flaw = "loses rows in a crash"
	needsNoExpiry   flaw = "accepts a put without expiry"
	dropsDeadlines  flaw = "does not register the expiry"
	expiresAll      flaw = "expires everything"
	expiresEarly    flaw = "expires early"

	expiresLate            flaw = "expires late"
	touchKeepsDeadline     flaw = "a touch keeps the deadline"
	timeGoesBack           flaw = "time goes back"
	searchSkipsBarrier     flaw = "search skips the barrier"
	listingSkipsBarrier    flaw = "the namespace listing skips the barrier"
	eraseSkipsHorizon      flaw = "an erase skips the horizon"
	eraseSkipsOtherName    flaw = "an erase skips the other name"
	eraseSkipsRetiredNames flaw = "an erase skips retired names"
	eraseSkipsChildren     flaw = "an erase skips the namespaces below"
	ignoresIfEpoch         flaw = "ignores if_epoch"
	ignoresPolicies        flaw = "ignores policies"
	looseningRevives       flaw = "loosening a policy revives"

	readsFromOldLeader   flaw = "an old leader serves"
	repeatsApplyAgain    flaw = "a repeat applies again"
	repeatsReadAgain     flaw = "a repeat reads its own writes"
	halfBatches          flaw = "a refused batch half applies"
	deniesWrites         flaw = "refuses writes that it applied"
	ignoresIfRevision    flaw = "ignores if_revision"
	failsConditions      flaw = "fails every condition"
	eraseResetsRevisions flaw = "revisions repeat after an erase"
	eraseReachesTooFar   flaw = "an erase reaches other records"
	listsOldestFirst     flaw = "lists oldest first"
	listsSkipOne         flaw = "lists skip a record"
	listsBothNames       flaw = "lists a record by both names"
	ignoresFilters       flaw = "ignores filters"
	searchesOnlyNewest   flaw = "searches only the newest"
	oneValueLayout       flaw = "shows one layout under both names"
	servesRetiredNames   flaw = "serves retired names"

	fenceSkipsReads  flaw = "the fence skips reads"
	fenceSkipsWrites flaw = "the fence skips writes"

	rollbackRestoresErased flaw = "a rollback restores an erased row"
	rollbackRestoresOld    flaw = "a rollback restores an old revision"
	rollbackDropsNew       flaw = "a rollback drops later writes"

	refusesAll   flaw = "refuses everything"
	refusesReads flaw = "refuses every read"

	soundWithSources  flaw = "is sound, and is given sources"
	notTransitive     flaw = "forgets the sources of sources"
	onlyKeysSpread    flaw = "a namespace erase spares what was derived"
	touchDropsSources flaw = "a touch drops the sources"
	takesDeadSources  flaw = "accepts a source that is dead"
	putKeepsSources   flaw = "a put keeps the sources of what it replaces"
	losesSources      flaw = "finds no source"
	wantsItsFloor     flaw = "wants a floor that it has"
	servesTooSoon     flaw = "serves a feature below its floor"
	sortsOnlyNewest   flaw = "sorts only the newest by key"
	walksSkipRewrites flaw = "leaves out of a walk what is rewritten"
)

// withSources are the stores whose workload derives records.
var withSources = []flaw{
	soundWithSources, notTransitive, onlyKeysSpread, touchDropsSources, takesDeadSources, putKeepsSources, losesSources, wantsItsFloor, servesTooSoon, sortsOnlyNewest,
}

func TestSoundStorePasses(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	var total check.Report
	for seed := range *seeds {
		for _, f := range []flaw{sound, soundWithSources} {
			report := check.Judge(record(seed, 2000, f, hunting), belowLastErase)
			if report.Wrong() != nil {
				t.Errorf("seed %d, %q: %v", seed, f, report.Violations[0])
			}
			total.Add(report)
		}
	}
	total.Add(renewalTale(18_000*ms, 16_000*ms, true).judge())
	t.Log(&total)
	if err := total.Err(slices.DeleteFunc(slices.Clone(check.Cases), func(c check.Case) bool { return c == check.RollbackRefused })...); err != nil {
		t.Fatal(err)
	}
}

func TestFlawedStoresFail(t *testing.T) {
	t.Parallel()
	for promise, flaws := range map[check.Promise][]flaw{
		check.Saved: {losesLastWrites, losesRows, needsNoExpiry, dropsDeadlines, expiresAll, expiresEarly},
		check.Gone: {
			expiresLate, touchKeepsDeadline, timeGoesBack, searchSkipsBarrier, listingSkipsBarrier, eraseSkipsHorizon,
			eraseSkipsOtherName, eraseSkipsRetiredNames, eraseSkipsChildren, ignoresIfEpoch, ignoresPolicies, looseningRevives,
			notTransitive, onlyKeysSpread, touchDropsSources, takesDeadSources,
		},
		check.Linearizable: {
			readsFromOldLeader, repeatsApplyAgain, repeatsReadAgain, halfBatches, deniesWrites, ignoresIfRevision, failsConditions, eraseResetsRevisions,
			eraseReachesTooFar, listsOldestFirst, listsSkipOne, listsBothNames, ignoresFilters, searchesOnlyNewest, oneValueLayout,
			walksSkipRewrites, servesRetiredNames, putKeepsSources, losesSources, wantsItsFloor, sortsOnlyNewest,
		},
		check.Fenced:         {fenceSkipsReads, fenceSkipsWrites, servesTooSoon},
		check.ProvenRollback: {rollbackRestoresErased, rollbackRestoresOld, rollbackDropsNew},
		check.Available:      {refusesAll, refusesReads},
	} {
		for _, f := range flaws {
			t.Run(string(f), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(10) {
					if report := check.Judge(record(seed, 2000, f, hunting), belowLastErase); report.Broken[promise] > 0 {
						t.Logf("seed %d: %v", seed, report.Violations[0])
						return
					}
				}
				t.Errorf("no history broke %s", promise)
			})
		}
	}
}

func TestNoCasesIsNoPass(t *testing.T) {
	report := check.Judge(&check.History{}, check.Options{})
	if report.Wrong() != nil || report.Err() == nil || slices.ContainsFunc(check.Promises, report.Holds) {
		t.Errorf("an empty history is wrong, or passes:\n%v", report)
	}
}

func TestVerdictSurvivesJSONAndShuffling(t *testing.T) {
	for _, f := range []flaw{sound, expiresLate} {
		history := record(1, 2000, f, hunting)
		text, err := json.Marshal(history)
		if err != nil {
			t.Fatal(err)
		}
		var copied check.History
		if err := json.Unmarshal(text, &copied); err != nil {
			t.Fatal(err)
		}
		rand.New(rand.NewPCG(1, 1)).Shuffle(len(copied.Calls), func(i, j int) { copied.Calls[i], copied.Calls[j] = copied.Calls[j], copied.Calls[i] })
		if diff := cmp.Diff(check.Judge(history, check.Options{}), check.Judge(&copied, check.Options{})); diff != "" {
			t.Error(diff)
		}
	}
}

func BenchmarkJudge(b *testing.B) {
	for _, size := range []struct {
		name  string
		calls int
		cfg   workload.Config
	}{
		{"seed", 2000, hunting},
		{"hot owners", 300_000, workload.Config{Adversarial: 0.3, Owners: 10, Keys: 200}},
	} {
		b.Run(size.name, func(b *testing.B) {
			history := record(1, size.calls, sound, size.cfg)
			for b.Loop() {
				if err := check.Judge(history, check.Options{}).Wrong(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// belowLastErase begins at a floor from which the small store's raise switches a feature on.
var belowLastErase = check.Options{StoreFloor: memory.PlainVersion}
