package main

import "github.com/lanternway/lethe/internal/verify/check"

var (
	bothWays = test{"store/shard", "TestAReplicaThatIgnoresItsLeadersLooksComesToTheSameState"}
	anyRuns  = test{"store/shard", "TestHowALogIsCutIntoRunsChangesNothing"}
)

var effectBugs = []bug{
	{
		name: "effect-outlives-a-put", promise: check.Saved,
		mistake: "A put takes its owner's last revision from its effect, although another put came between.",
		edits:   []edit{{"store/shard/changes/changes.go", `known && o.before.changed <= since,`, `known && o.before.wholly <= since,`}},
		test:    bothWays,
	},
	{
		name: "second-evaluation-forgets-a-put", promise: check.Saved,
		mistake: "An entry that is evaluated again finds its own mark, and takes that for the owner's only change.",
		edits:   []edit{{"store/shard/changes/changes.go", `o.before.changed = o.before.previous`, `o.before.changed = 0`}},
		test:    anyRuns,
	},
	{
		name: "effect-outlives-its-name", promise: check.Linearizable,
		mistake: "A put replaces what its leader found, although another put has taken that name since.",
		edits:   []edit{{"store/shard/effect.go", `owner.Put(op.Key) <= e.asOf &&`, ``}},
		test:    bothWays,
	},
	{
		name: "effect-misses-the-other-name", promise: check.Linearizable,
		mistake: "While a re-key is open, a put outdates only the effects that spell its name alike.",
		edits:   []edit{{"store/shard/effect.go", `owner.Put(twin.Key)`, ``}},
		test:    bothWays,
	},
	{
		name: "effect-outlives-an-erase", promise: check.Gone,
		mistake: "A put takes over from the row that its leader found, although that has been erased since.",
		edits:   []edit{{"store/shard/effect.go", `owner.ChangeAll()`, ``}},
		test:    bothWays,
	},
	{
		name: "effect-outlives-a-renewal", promise: check.Linearizable,
		mistake: "A put goes by the deadline that the row had before a read renewed it.",
		edits:   []edit{{"store/shard/renew.go", `changed.ChangeAll()`, ``}},
		test:    bothWays,
	},
	{
		name: "effect-outlives-an-order", promise: check.Gone,
		mistake: "An effect still counts after a policy, or another order.",
		edits:   []edit{{"store/shard/run.go", `st.changes.ChangeAll(st.time)`, ``}},
		test:    test{"store/shard", "TestAPutReadsOnlyWhatHasChangedSinceItsLook"},
	},
	{
		name: "effect-outlives-a-move", promise: check.Gone,
		mistake: "An effect still counts after a sweep or a re-key has passed its owner.",
		edits:   []edit{{"store/barrier/view.go", `v.OnOwner(place)`, ``}},
		test:    bothWays,
	},
	{
		name: "effect-outlives-a-restart", promise: check.Saved,
		mistake: "A restarted replica believes that nothing has changed before its start.",
		edits:   []edit{{"store/shard/state.go", `s.changes.ChangeAll(s.time)`, ``}},
		test:    anyRuns,
	},
	{
		name: "effect-outlives-the-marks", promise: check.Saved,
		mistake: "A replica that has forgotten a change believes that there was none.",
		edits:   []edit{{"store/shard/changes/changes.go", `l.forget(l.older.last)`, ``}},
		test:    bothWays,
	},
	{
		name: "effect-outlives-its-row", promise: check.Linearizable,
		mistake: "A put finds a row in its effect that has lapsed for a replica which looks.",
		edits:   []edit{{"store/barrier/stub.go", `stub.lapsesAt() <= o.Now`, `false`}},
		test:    test{"store/shard", "TestRowsThatLapseAfterTheLookCountAsNoWork"},
	},
	{
		name: "effect-logs-an-erased-namespace", promise: check.Gone,
		mistake: "An effect brings the name of an erased namespace into a later entry.",
		edits:   []edit{{"store/barrier/stub.go", ` && !o.Unfinished()`, ``}},
		test:    test{"store/shard", "TestAnEffectHoldsNoNameAndNoContent"},
	},
	{
		name: "refusal-undoes-its-run", promise: check.Saved,
		mistake: "A refused request takes back the writes before it in its run.",
		edits:   []edit{{"store/shard/run.go", `r.batch.Keep()`, ``}},
		test:    anyRuns,
	},
}
