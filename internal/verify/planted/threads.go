package main

import "github.com/lanternway/lethe/internal/verify/check"

// Shared lifetimes, lists by key, and checks.
var threadBugs = []bug{
	{
		name: "put-extends-an-ended-thread", promise: check.Gone,
		mistake: "A put moves a shared deadline that has passed.",
		edits:   []edit{{"store/barrier/shared.go", `if s.deadline <= o.Now {`, `if s.rows == 0 {`}},
	},
	{
		name: "put-leaves-its-thread-behind", promise: check.Saved,
		mistake: "A row keeps the deadline that its thread had when it was put.",
		edits:   []edit{{"store/barrier/shared.go", `row.deadline, row.renewal, row.sharing.pauses = s.deadline,`, `_, row.renewal, row.sharing.pauses = s.deadline,`}},
	},
	{
		name: "put-revives-what-a-policy-hid", promise: check.Gone,
		mistake: "A policy counts from a thread's last put, also for the rows that it had hidden before that.",
		edits:   []edit{{"store/barrier/shared.go", `if row.namedAt() < in.to {`, `if false {`}},
		test:    test{"store/shard", "TestAPolicyCountsFromAThreadsLastWriteAndWhatItHidStaysHidden"},
	},
	{
		name: "shortened-thread-is-not-swept", promise: check.Gone,
		mistake: "The rows of a shortened thread wait in the expiry index for their first deadline.",
		edits:   []edit{{"store/barrier/shared.go", `if deadline < s.deadline {`, `if false {`}},
		test:    test{"store/shard", "TestAShortenedThreadIsSweptInTime"},
	},
	{
		name: "shortened-thread-leaves-no-evidence", promise: check.Gone,
		mistake: "A put brings a shared deadline forward, and leaves a note for its own record only.",
		edits:   []edit{{"store/shard/threads.go", `if shortens {`, `if false {`}},
		test:    test{"store/shard", "TestARestoreKeepsAThreadWholeAndRevivesNoneThatWasShortened"},
	},
	{
		name: "older-file-revives-a-thread", promise: check.Gone,
		mistake: "A line is held only against its own record's last line, though another's has ended their thread.",
		edits:   []edit{{"store/shard/imports/threads.go", `case word.At > t.Lapsed && `, `case `}},
		test:    test{"store/shard", "TestAnOlderFileRevivesNoThreadThatALaterOneEnded"},
	},
	{
		name: "write-here-is-no-word", promise: check.Gone,
		mistake: "A put or a touch moves an imported thread's deadline, and its evidence does not say so.",
		edits:   []edit{{"store/shard/imports/words.go", `word.At); t.known {`, `word.At); false {`}},
		test:    test{"store/shard", "TestAThreadComesBackOnlyIfItsSourceGaveItsLastDeadline"},
	},
	{
		name: "restore-forgets-a-lines-deadline", promise: check.Gone,
		mistake: "A line that its source had shortened leaves no note, so an older file revives it after a restore.",
		edits:   []edit{{"store/shard/imports/mirror.go", `im.noteDeadline(line, c)`, ``}},
		test:    test{"store/shard", "TestAnOlderFileRevivesNoCopyWhoseImportARestoreLost"},
	},
	{
		name: "lead-passes-a-higher-key", promise: check.Linearizable,
		mistake: "A put takes its key for the highest of its thread.",
		edits:   []edit{{"store/barrier/lead.go", `older.name.Key > name.Key || `, ``}},
	},
	{
		name: "lead-outlives-a-re-key", promise: check.Linearizable,
		mistake: "A list by key trusts what a row has noted of the keys before a re-key changed them.",
		edits:   []edit{{"store/barrier/lead.go", ` && r.sharing.lead.era == era`, ``}},
		test:    test{"store/shard", "TestAListByKeyIsThePlainListSorted"},
	},
	{
		name: "new-thread-follows-an-earlier-re-key", promise: check.Linearizable,
		mistake: "A thread that begins where a re-key has carried another away is taken to have gone with it.",
		edits:   []edit{{"store/rekey/threads.go", `stageMark+strconv.Itoa(i+1)`, `stageMark+strconv.Itoa(i)`}},
		test:    test{"store/shard", "TestAfterAReKeyEachThreadHasOneLifetime"},
	},
	{
		name: "restore-extends-an-ended-thread", promise: check.Gone,
		mistake: "A restore gives a thread that had ended the deadline of the next one in its namespace.",
		edits:   []edit{{"backup/deadlines.go", `case !t.ends.passedBy(note.Time):`, `default:`}},
		test:    test{"store/shard", "TestARestoreHasJustTheRecordsThatLivedThroughout"},
	},
	{
		name: "restore-extends-an-ended-record", promise: check.Gone,
		mistake: "A restore gives a record that had expired the deadline of the next one under its name.",
		edits:   []edit{{"backup/deadlines.go", `case s.ending().passedBy(note.Time):`, ``}},
		test:    test{"store/shard", "TestARestoreHasJustTheRecordsThatLivedThroughout"},
	},
	{
		name: "regrouping-leaves-no-evidence", promise: check.Gone,
		mistake: "A restore has a record follow the lifetime out of which the raise to store floor 6 took it.",
		edits:   []edit{{"store/shard/legacy_regroup.go", `st.work.Journal.Record(st.batch, &notes)`, ``}},
		test:    test{"store/shard", "TestARestoreKnowsThatTheRaiseHasPartedARecord"},
	},
	{
		name: "regrouping-revives-a-thread", promise: check.Gone,
		mistake: "An old row joins a lifetime that has begun anew, which then reaches back over its ended rows.",
		edits:   []edit{{"store/barrier/legacy_regroup.go", `lastEnded = s.first - 1`, `lastEnded = 0`}},
		test:    test{"store/shard", "TestTheRaisesPassRevivesNoPartOfAThreadThatEndsMeanwhile"},
	},
	{
		name: "pass-guesses-a-thread", promise: check.Saved,
		mistake: "The raise to store floor 7 takes a record for proven though its lifetime fits two threads.",
		edits:   []edit{{"store/rekey/legacy_thread_doubts.go", `if fits != (with == thread) {`, `if !fits && with == thread {`}},
		test:    test{"store/shard", "TestAfterTheRaiseAWriteMovesJustItsThreadOrIsRefused"},
	},
	{
		name: "later-re-key-ends-a-doubt", promise: check.Saved,
		mistake: "The raise to store floor 7 judges a record by its present name alone.",
		edits:   []edit{{"store/rekey/legacy_thread_doubts.go", `most = max(most, fitting)`, `most = min(most, fitting)`}},
		test:    test{"store/shard", "TestALaterReKeyProvesNoThread"},
	},
	{
		name: "pass-trusts-a-guess", promise: check.Saved,
		mistake: "The raise to store floor 7 takes a thread for proven that version 6's pass has guessed.",
		edits:   []edit{{"store/shard/legacy_thread_proof.go", `, LeftFloor5: order.LeftFloor5}`, `}`}},
		test:    test{"store/shard", "TestAThreadThatVersion6HasGuessedIsInDoubtUnlessItWasPutAgain"},
	},
	{
		name: "restore-forgets-a-doubt", promise: check.Saved,
		mistake: "A restore takes a record for proven that was set apart after its backup.",
		edits:   []edit{{"backup/spares.go", `return noted || judgeable && `, `return judgeable && `}},
		test:    test{"store/shard", "TestARestoreLoadsARecordInDoubtApartFromItsThread"},
	},
	{
		name: "restore-foresees-no-doubt", promise: check.Saved,
		mistake: "A restore takes a record for proven that the lost cluster had yet to set apart.",
		edits:   []edit{{"backup/spares.go", `return noted || judgeable && `, `return noted || false && judgeable && `}},
		test:    test{"store/shard", "TestARestoreLoadsARecordInDoubtApartFromItsThread"},
	},
	{
		name: "backup-forgets-the-mending", promise: check.Saved,
		mistake: "A restore trusts the threads of a backup that was taken before they were proven.",
		edits:   []edit{{"backup/plan.go", `.With(idx.Rules.Unmended)`, `.With(wire.Unmended{})`}},
		test:    test{"store/shard", "TestABackupAheadOfTheMendingKeepsItsDoubts"},
	},
	{
		name: "restore-goes-by-the-later-floor", promise: check.Saved,
		mistake: "A restore trusts the threads of a backup of floor 5, since its cluster has left that floor.",
		edits:   []edit{{"backup/plan.go", `.With(unmendedIn(idx.Rules, note))`, `.With(wire.Unmended{})`}},
		test:    test{"store/shard", "TestABackupOfFloor5KeepsItsDoubtsWhateverItsClusterDidLater"},
	},
	{
		name: "thread-takes-a-put-beside-a-doubt", promise: check.Saved,
		mistake: "A thread takes a new record, though some that may be its own cannot follow its lifetime.",
		edits:   []edit{{"store/shard/legacy_thread_proof.go", `revision := o.DoubtIn(thread); revision != 0`, `revision := o.DoubtIn(thread); revision != 0 && false`}},
	},
	{
		name: "pass-runs-beside-a-re-key", promise: check.Saved,
		mistake: "The raise to store floor 7 judges a thread before its re-key has ended.",
		edits:   []edit{{"store/shard/legacy_thread_proof.go", `return threads.UnderWay() || `, `return `}},
		test:    test{"store/shard", "TestThePassWaitsForAnOpenReKey"},
	},
	{
		name: "range-includes-its-end", promise: check.Linearizable,
		mistake: "A list by key shows the key that is its end.",
		edits:   []edit{{"wire/threads.go", `|| key < o.End`, `|| key <= o.End`}},
	},
	{
		name: "check-passes-without-a-record", promise: check.Linearizable,
		mistake: "A check that names no revision always passes.",
		edits:   []edit{{"store/shard/threads.go", `} else if op.IfRevision == nil {`, `} else if false {`}},
	},
}
