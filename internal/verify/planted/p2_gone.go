package main

import "github.com/lanternway/lethe/internal/verify/check"

// skipBarrier has the reads of some kinds take a row as it is stored.
func skipBarrier(kinds string) []edit {
	return []edit{
		{"store/barrier/barrier.go",
			`// Judge returns`,
			"func (o *Owner) Unjudged(row *Row) Live { return Live{o, row, row.deadline} }\n// Judge returns"},
		{"store/shard/query/query.go",
			`live, fate := r.owner.Judge(row)`,
			`switch r.req.Ops[0].Kind { case ` + kinds + `: return r.owner.Unjudged(row), true }; live, fate := r.owner.Judge(row)`},
	}
}

var goneBugs = []bug{
	// The barrier.
	{
		name: "reader-skips-barrier", promise: check.Gone,
		mistake: "Gets and lists leave dead rows to the sweeper.",
		edits:   skipBarrier("wire.Get, wire.List"),
	},
	{
		name: "search-skips-barrier", promise: check.Gone,
		mistake: "Searches leave dead rows to the sweeper.",
		edits:   skipBarrier("wire.Search"),
	},
	{
		name: "owner-erase-off-by-one", promise: check.Gone,
		mistake: "An owner erase misses the rows of the epoch just before it.",
		edits: []edit{{"store/barrier/barrier.go",
			`if row.epoch < o.state.MinEpoch {`,
			`if row.epoch+1 < o.state.MinEpoch {`}},
	},
	{
		name: "if-epoch-ignored", promise: check.Gone,
		mistake: "Work that was begun before an erase is saved after it.",
		edits: []edit{{"store/shard/put.go",
			`if op.IfEpoch != nil && w.epoch > *op.IfEpoch {`,
			`if false {`}},
	},

	// Expiry.
	{
		name: "expiry-not-registered", promise: check.Gone,
		mistake: "A writer is told its deadline, but the row is stored and indexed without it.",
		edits: []edit{{"store/barrier/write.go",
			`o.schedule(row, expiresAt)`,
			`row.deadline = memory.UntilErased`}},
	},
	{
		name: "expiry-not-indexed", promise: check.Gone,
		mistake: "An expired row is hidden, but never deleted.",
		edits: []edit{{"store/barrier/write.go",
			`o.schedule(row, expiresAt)`,
			``}},
		test: test{"store/shard", "TestStoriesOnOlderRows"},
	},
	{
		name: "expiry-waits-for-log", promise: check.Gone,
		mistake: "A read goes by logged time alone, which stands still in an idle shard.",
		edits: []edit{{"store/barrier/barrier.go",
			`o.needsTime = true`,
			``}, {"node/read/batch.go",
			`first != 0 && first < latest`,
			`false`}},
	},
	{
		name: "expiry-not-logged", promise: check.Gone,
		mistake: "A leader hides a row by its own clock, and a slower one shows it again.",
		edits: []edit{{"store/barrier/barrier.go",
			`o.needsTime = true`,
			`return Live{}, Expired`}},
	},
	{
		name: "logged-time-goes-back", promise: check.Gone,
		mistake: "Logged time is the latest stamp, not the highest.",
		edits: []edit{{"store/shard/state.go",
			`return max(s.time+1, t)`,
			`return t`}},
	},
	{
		name: "slow-clock-believed", promise: check.Gone,
		mistake: "The agreed present is the earliest clock, not the median.",
		edits: []edit{{"base/clock/clock.go",
			`atLeast, atMost := a.bounds(heard, now)`,
			`atLeast, atMost := origins[0], origins[0]`}, {"base/clock/clock.go",
			`refusal = a.checkStep(origin, len(clocks), now)`,
			`refusal = nil`}},
	},
	{
		name: "move-renews-lifetime", promise: check.Gone,
		mistake: "A migration starts each row's lifetime afresh.",
		edits: []edit{{"store/barrier/move.go",
			`row.name, row.movedAt = twin, o.Now`,
			`row.stored.Lapses = memory.UntilErased; row.name, row.movedAt, row.deadline = twin, o.Now, max(row.deadline, row.deadline+o.Now-row.updatedAt)`}},
		test: test{"store/shard", "TestDeadlinesSurviveRestartsAndMigrations"},
	},
	{
		name: "grown-value-outlasts-row", promise: check.Gone,
		mistake: "A moved row just lapses, though its renamed fields have set its value apart.",
		edits: []edit{{"store/barrier/move.go",
			`row.due == 0 && o.bucket(&row, l.expiresAt) != 0`,
			`false`}},
		test: test{"store/shard", "TestAValueThatAMoveSetsApartLeavesWithItsRow"},
	},

	// Policies.
	{
		name: "policy-spares-stored-rows", promise: check.Gone,
		mistake: "A policy caps only the rows that are written after it.",
		edits: []edit{
			{"store/barrier/write.go",
				`expiresAt = o.deadline(row)`,
				`expiresAt = o.deadline(row); row.deadline = expiresAt`},
			{"store/barrier/barrier.go",
				`deadline := o.deadline(row)`,
				`deadline := row.deadline`},
		},
	},
	{
		name: "loosening-revives", promise: check.Gone,
		mistake: "Rows that a policy hid return when it ends.",
		edits: []edit{{"store/barrier/barrier.go",
			` || o.hiddenByEndedPolicy(row) {`,
			` {`}},
	},

	// The reply horizon.
	{
		name: "erase-skips-horizon", promise: check.Gone,
		mistake: "An erase is confirmed while replies that hold its records are still valid.",
		edits: []edit{{"node/write/release.go",
			`if outcome.Hid {`,
			`if false {`}},
	},
	{
		name: "repeat-skips-horizon", promise: check.Gone,
		mistake: "The repeat of an erase is confirmed at once.",
		edits: []edit{{"store/shard/screen.go",
			`Hid: applied && req.Erases()`,
			`Hid: false`}},
	},
	{
		name: "new-leader-skips-horizon", promise: check.Gone,
		mistake: "A new leader forgets the validities that its predecessor granted.",
		edits: []edit{{"store/horizon/horizon.go",
			`earlier := Beyond(s.tookOver)`,
			`earlier := s.tookOver`}},
	},
	{
		name: "client-ignores-validity", promise: check.Gone,
		mistake: "A client hands on a reply that has lapsed.",
		edits: []edit{{"session/validity.go",
			`c.now >= reply.ValidUntil {`,
			`false {`}},
	},
	{
		name: "validity-from-arrival", promise: check.Gone,
		mistake: "A client counts a validity from the reply's arrival, not from its own send.",
		edits: []edit{{"session/validity.go",
			`f.sent + min(response.Validity`,
			`c.now + min(response.Validity`}},
	},

	// Names.
	{
		name: "erase-skips-other-name", promise: check.Gone,
		mistake: "During a re-key, a key erase looks only under the name that it was given.",
		edits: []edit{{"store/shard/erase.go",
			`if row := o.Find(current); row != nil {`,
			`if row := o.Named(current, 0); row != nil {`}},
	},
	{
		name: "erase-skips-retired-name", promise: check.Gone,
		mistake: "A key erase by a retired name finds nothing.",
		edits: []edit{{"store/shard/erase.go",
			`w.names().Resolve(name); status != rekey.Gone {`,
			`w.names().Resolve(name); status == rekey.Live {`}},
	},
	{
		name: "wide-erase-skips-aliases", promise: check.Gone,
		mistake: "A namespace erase covers only stored names.",
		edits: []edit{{"store/barrier/barrier.go",
			`o.Names.Covers(pending.At, pending.Namespace, row.name)`,
			`pending.Namespace.Covers(row.name.Namespace)`}},
	},

	// Snapshots.
	{
		name: "snapshot-keeps-stale-keys", promise: check.Gone,
		mistake: "A snapshot is laid over the old state, so rows that were deleted meanwhile stay.",
		edits: []edit{{"node/install.go",
			`deleteAll(b, r, g.machine.spans(r)...)`,
			`_ = b`}},
		sign: diverged,
	},
	{
		name: "snapshot-omits-erases", promise: check.Gone,
		mistake: "A snapshot restores the rows, but not the erases that hide them.",
		edits: []edit{
			{"store/erase/state.go",
				`// Unfinished reports whether erased rows may still be on disk.`,
				`func Forget(key, value []byte) []byte {
					var s State
					if string(key) != string(layout.EraseState(layout.PlaceIn(key))) || codec.Decode(value, &s) != nil {
						return value
					}
					s.MinEpoch, s.ErasedRevision, s.Pending = 0, 0, nil
					return codec.Append(nil, &s)
				}`},
			{"store/packed/departure.go",
				`"github.com/lanternway/lethe/internal/base/kv"`,
				`"github.com/lanternway/lethe/internal/store/erase"; "github.com/lanternway/lethe/internal/base/kv"`},
			{"store/packed/departure.go",
				`key: key, value: value}`,
				`key: key, value: erase.Forget(key, value)}`},
		},
		sign: diverged,
	},
}
