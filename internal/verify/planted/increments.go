package main

import "github.com/lanternway/lethe/internal/verify/check"

var (
	writeNeverArrived = sign{"a write never reached the target", "the target has had its time"}

	untilAsABackup = test{"store/shard", "TestARestoreUntilATimeIsThatOfABackupTakenThen"}
)

var incrementBugs = []bug{
	{
		name: "increments-skip-evidence", promise: check.Gone,
		mistake: "A restore holds only the rows of its backup against the erases, and not those of its increments.",
		edits:   []edit{{"backup/prove.go", `case h.erased(record, c):`, `case written == 0 && h.erased(record, c):`}},
		sign:    revived,
	},
	{
		name: "increment-overtakes-evidence", promise: check.Gone,
		mistake: "A node sends a write to the target ahead of the evidence of the erase before it.",
		edits:   []edit{{"node/upkeep/backlog.go", `b.runs[i].note <= s.Journal().Shipped`, `true`}},
		test:    test{"node", "TestAWriteIsNotSentAheadOfTheEvidenceBeforeIt"},
	},
	{
		name: "short-patch-is-published", promise: check.Saved,
		mistake: "A leader publishes a patch before it knows that the disk has served all its reads.",
		edits: []edit{{"node/upkeep/backup.go", `e, done, err = job.Step(b)`, `if e, done, err = job.Step(b); done && job.Patches != 0 {
				err = job.Publish(b)
			}`}},
		test: test{"node", "TestAPatchThatAFailedReadHasCutShortIsNotPublished"},
	},
	{
		name: "split-backup-stays-for-ever", promise: check.Saved,
		mistake: "A backup of which a part went to a clone keeps any other from beginning.",
		edits:   []edit{{"control/backups.go", `case b.Order.Take != 0 && !m.SealFails():`, `case b.Order.Take != 0:`}},
		test:    test{"node", "TestABackupThatWentInPartToACloneGivesWayToTheNext"},
	},
	{
		name: "short-loss-goes-unnoticed", promise: check.Saved,
		mistake: "A node does not look for its previous parcel, so the status stays sound beside a gap.",
		edits:   []edit{{"node/upkeep/increments.go", `if err == nil && follows && !recalled {`, `if false {`}},
		test:    test{"node", "TestTheStatusNamesTheLossOfOneParcelBetweenTwoBookmarks"},
	},
	{
		name: "gap-gets-no-patch", promise: check.Saved,
		mistake: "A leader that lacks some changes takes them for delivered.",
		edits:   []edit{{"node/upkeep/increments.go", `r.startPatch(now)`, `o.arrived(o.seenAfter)`}},
		sign:    writeNeverArrived,
	},
	{
		name: "parcel-needs-no-corroborator", promise: check.Saved,
		mistake: "A node tells its followers that the target has what it has sent to a clone.",
		edits: []edit{{"node/upkeep/corroborators.go", `if len(peers) == 0 {
		k.endDispatch(`, `if true {
		k.endDispatch(`}},
		test: test{"node", "TestFollowersSendTheWritesThatTheirLeaderHasSentToAClone"},
	},
	{
		name: "later-word-covers-a-missed-parcel", promise: check.Saved,
		mistake: "A node that is back from a clone tells of its next parcel before the followers have sent the last.",
		edits:   []edit{{"node/upkeep/corroborators.go", `trusted := now >= w.trustAt`, `trusted := true`}},
		test:    test{"node", "TestACloneThatIsSeenForOneParcelLeavesNoGap"},
	},
	{
		name: "restore-ignores-a-lapse", promise: check.Saved,
		mistake: "A restore does not say that writes went to a clone.",
		edits:   []edit{{"backup/lapses.go", `case since != 0 && since <= until:`, `case since > until:`}},
		test:    test{"node", "TestARestoreNamesTheWritesThatAllReplicasHaveSentToOneClone"},
	},
	{
		name: "restore-takes-silence-for-rest", promise: check.Saved,
		mistake: "A restore believes a watermark though it lacks the changes before it.",
		edits:   []edit{{"backup/proof.go", `case mark.Sent <= r.Until:`, `case true:`}},
		test:    test{"node", "TestARestoreNoticesThatTheLastIncrementsAreGone"},
	},
	{
		name: "watermark-covers-unsent-writes", promise: check.Saved,
		mistake: "A leader says that the target has all its writes, though some still wait.",
		edits:   []edit{{"node/upkeep/watermarks.go", `if len(o.runs) > 0 {`, `if false {`}},
		test:    test{"node", "TestARestoreReportsTheTimeOfAShardWhoseWritesWait"},
	},
	{
		name: "lost-bookmark-is-put-back-in-silence", promise: check.Saved,
		mistake: "A node finds that the target has lost its parcels, and notes no lapse.",
		edits: []edit{{"backup/lapses.go", `func noteLapse(b Bucket, stream uint64, found lapse) error {`, `func noteLapse(b Bucket, stream uint64, found lapse) error {
	if stream != 0 {
		return nil
	}`}},
		test: test{"node", "TestARestoreNamesTheWritesThatATargetHasLostWhenItWasPutBack"},
	},
	{
		name: "increments-take-the-reserve", promise: check.Available,
		mistake: "Increments go on into the room that a full target has freed for evidence.",
		edits:   []edit{{"backup/reserve.go", `if r.Spent {`, `if r.Spent && false {`}},
		test:    test{"node", "TestIncrementsLeaveEvidenceItsRoom"},
	},
	{
		name: "put-off-owners-are-forgotten", promise: check.Saved,
		mistake: "A restore drops changed owners to keep within its memory, and never comes back to them.",
		edits:   []edit{{"backup/load.go", `p.notes.cut(later[0])`, ``}},
		test:    test{"store/shard", "TestARestoreTakesManyChangedOwnersInParts"},
	},
	{
		name: "child-awaits-its-parents-notes", promise: check.Saved,
		mistake: "The child of a split holds the changes that it inherits against its own journal, by the numbers of its parent's.",
		edits:   []edit{{"node/upkeep/backlog.go", `child.runs[i].note = 1 `, `_ = i `}},
		test:    test{"node", "TestTheChildOfASplitSendsWhatItsParentHadNot"},
	},
	{
		name: "until-drops-later-notes", promise: check.Gone,
		mistake: "A restore until a time ignores the deadlines that were brought forward after it.",
		edits:   []edit{{"backup/owner.go", `note.Time <= o.reached && `, `o.reached != 0 && `}},
		test:    untilAsABackup,
	},
	{
		name: "replay-forgets-pauses", promise: check.Gone,
		mistake: "In a restore, a later put to a thread renews the records that a policy had hidden.",
		edits:   []edit{{"backup/prove.go", `, c.hidInAPause(record, pauses):`, `:`}},
		test:    untilAsABackup,
	},
	{
		name: "replay-prolongs-ended-thread", promise: check.Gone,
		mistake: "In a restore, a thread that begins anew takes in the records with which it had ended.",
		edits:   []edit{{"backup/hindsight.go", `shared.anewAt = max(shared.anewAt, ch.time)`, ``}},
		test:    untilAsABackup,
	},
	{
		name: "replay-forgets-evidence-of-imports", promise: check.Gone,
		mistake: "An increment has an imported record, but not the evidence that keeps its older lines out.",
		edits:   []edit{{"store/shard/work.go", `m.recorder.Set(key, value)`, ``}},
		test:    test{"store/shard", "TestIncrementsHaveAllThatImportsLeave"},
	},
	{
		name: "replay-forgets-doubts", promise: check.Gone,
		mistake: "No increment says that a record was set apart from its thread, so in a restore it follows that thread.",
		edits:   []edit{{"store/barrier/legacy_thread_proof.go", `o.observeAmended(after.revision, &after)`, ``}},
		test:    test{"store/shard", "TestIncrementsFollowThePassThatProvesThreads"},
	},
	{
		name: "restore-goes-further-than-an-earlier-one", promise: check.Gone,
		mistake: "A second restore takes writes that the first had left out, so the first one's evidence misses their ends.",
		edits:   []edit{{"backup/reach.go", `limit = min(limit, s.startOf(i, places))`, `_ = i`}},
		test:    test{"store/shard", "TestNoRestoreGoesFurtherThanAnEarlierOne"},
	},
	{
		name: "restore-forgets-where-an-earlier-one-began", promise: check.Gone,
		mistake: "A restore does not note how far it went, so a later one takes its evidence to follow the backup.",
		edits:   []edit{{"backup/source.go", `starts = append(starts, *note.Reach)`, ``}},
		test:    test{"store/shard", "TestARestoreThroughOneUntilATimeIsAsThroughOneOfABackup"},
	},
	{
		name: "restore-takes-writes-that-a-repair-lost", promise: check.Gone,
		mistake: "A restore takes the increments of a repaired shard's lost leader, for which no later evidence speaks.",
		edits:   []edit{{"backup/search.go", `until, r.forked = fork.LostAfter, true`, `r.forked = true`}},
		test:    test{"node", "TestNoRestoreTakesTheWritesThatARepairHasLost"},
	},
	{
		name: "folded-erases-are-lost", promise: check.Gone,
		mistake: "A restore does not hold rows against the erases that it keeps in a smaller form.",
		edits:   []edit{{"backup/sheaf.go", `s.folded = append(s.folded, note.erased())`, `s.folded = append(s.folded, erased{epoch: note.Epoch, time: note.Time})`}},
		test:    test{"store/shard", "TestARestoreLoadsTheSameHoweverFewNotesItHolds"},
	},
}
