package main

import "github.com/lanternway/lethe/internal/verify/check"

var largeHeads = test{"store/shard", "TestHeadsOfLargeOwnersMatchTheKeys"}

// An owner's rows in memory.
var headBugs = []bug{
	{
		name: "head-keeps-old-erase-state", promise: check.Gone,
		mistake: "A head's rows are judged by the erase state that it was loaded with.",
		edits:   []edit{{"store/barrier/head_write.go", `h.followState(value)`, ``}},
	},
	{
		name: "head-keeps-deleted-rows", promise: check.Gone,
		mistake: "A head follows the writes of rows, but not their deletes.",
		edits:   []edit{{"store/barrier/head_write.go", `if wasHeld {`, `if wasHeld && stored != nil {`}},
	},
	{
		name: "head-miss-passes-for-absence", promise: check.Linearizable,
		mistake: "A name that a head lacks is taken to have no row.",
		edits:   []edit{{"store/barrier/head_read.go", `h.floor(name.Namespace) <= h.state.ErasedRevision {`, `o.reader == nil {`}},
	},
	{
		name: "head-name-stays-absent", promise: check.Linearizable,
		mistake: "A head still holds a name for absent after it was put, which shows once the row is let go.",
		edits:   []edit{{"store/barrier/head_write.go", `delete(h.absent, name)`, ``}},
		test:    test{"store/shard", "TestARowThatWasLetGoIsStillFound"},
	},
	{
		name: "head-vouches-for-rows-let-go", promise: check.Linearizable,
		mistake: "A head lets its oldest rows go, and still takes itself to have them all.",
		edits:   []edit{{"store/barrier/head_write.go", `h.remove(at, true)`, `h.remove(at, false)`}},
		test:    largeHeads,
	},
	{
		name: "head-learns-a-later-page", promise: check.Linearizable,
		mistake: "A head that has a list's later page takes itself to have the earlier ones.",
		edits:   []edit{{"store/barrier/head_read.go", `:= from >= floor, floor, true`, `:= true, floor, true`}},
		test:    largeHeads,
	},
	{
		name: "head-sends-own-deadline", promise: check.Gone,
		mistake: "A row is copied from a head with its own deadline, where a policy has set an earlier one.",
		edits:   []edit{{"store/barrier/row.go", ` || l.expiresAt != l.row.deadline {`, ` {`}},
		test:    test{"store/shard", "TestShardMatchesModel"},
	},
	{
		name: "fill-outlives-snapshot", promise: check.Linearizable,
		mistake: "A head that was being loaded when the cache was cleared is kept.",
		edits:   []edit{{"store/cache/cache.go", `f.void = true`, `_ = f`}},
		test:    test{"store/cache", "TestABatchReadsTheStoresEraseStates"},
	},
}
