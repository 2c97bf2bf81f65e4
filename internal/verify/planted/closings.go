package main

import "github.com/lanternway/lethe/internal/verify/check"

var closingBugs = []bug{
	{
		name: "put-passes-a-closing", promise: check.Gone,
		mistake: "A closed owner refuses only touches.",
		edits:   []edit{{"store/shard/put.go", `if o.Closed() {`, `if o.Closed() && op.Kind == wire.Touch {`}},
	},
	{
		name: "clearing-reopens", promise: check.Gone,
		mistake: "An erase that asks for no closing ends the one that there is.",
		edits:   []edit{{"store/shard/closing.go", `if op.Closes() && w.StoreFence()`, `if w.owner.Reopen(); op.Closes() && w.StoreFence()`}},
	},
	{
		name: "closing-below-its-fence", promise: check.Fenced,
		mistake: "An erase closes its owner at store floor 6, where an older replica does not.",
		edits:   []edit{{"store/shard/closing.go", ` && w.StoreFence() >= memory.ClosedOwners`, ``}},
		test:    test{"store/shard", "TestTheFenceDecidesWhetherAnEraseCloses"},
	},
	{
		name: "closing-leaves-no-evidence", promise: check.Gone,
		mistake: "The note of an erase does not tell of its closing.",
		edits:   []edit{{"store/shard/closing.go", `w.notes.Closing()`, ``}},
		test:    test{"store/shard", "TestARestoreHasTheClosingsAsTheyAreNow"},
	},
	{
		name: "restore-closes-a-reopened-owner", promise: check.Saved,
		mistake: "A restore takes the closing in the backup, whatever the notes say.",
		edits:   []edit{{"backup/load.go", `return o.closing == asInBackup`, `return true`}},
		test:    test{"store/shard", "TestARestoreHasTheClosingsAsTheyAreNow"},
	},
	{
		name: "erase-finds-a-dead-record", promise: check.Linearizable,
		mistake: "An erase counts an expired or erased row as found.",
		edits:   []edit{{"store/barrier/found.go", `fate == Alive &&`, `fate != Replaced &&`}},
		test:    test{"store/shard", "TestAnEraseSaysWhetherItFoundALiveRecord"},
	},
}
