package main

import "github.com/lanternway/lethe/internal/verify/check"

var (
	undone  = sign{"a restore undid a confirmation", "restore: the acknowledged"}
	unruled = sign{"a restore fell behind the rules", "restore: it has the rules"}
	revived = sign{"a restore revived a record", " revives revision"}
	lateRow = sign{"a deleted backup got an object", "receipts say that its backup is gone"}
)

var backupBugs = []bug{
	{
		name: "restore-skips-evidence", promise: check.Gone,
		mistake: "A restore loads a backup's rows without holding them against the evidence.",
		edits: []edit{{"backup/prove.go",
			`case h.erased(record, c):`,
			`case false:`}},
		test: test{"verify/drill", "TestDisaster"},
	},
	{
		name: "erase-confirmed-before-its-evidence", promise: check.Gone,
		mistake: "An erase is acknowledged while its evidence is on the way to the backup target.",
		edits: []edit{{"node/write/release.go",
			`case !note.IsZero():`,
			`case false:`}},
		sign: undone,
	},
	{
		name: "repeat-confirmed-before-its-evidence", promise: check.Gone,
		mistake: "The repeat of an erase does not wait for the evidence of the first attempt.",
		edits: []edit{{"store/shard/screen.go",
			`outcome.Note = st.work.Journal.NoteBehind(req)`,
			``}},
		sign: undone,
	},
	{
		name: "deadline-confirmed-before-earlier-evidence", promise: check.Gone,
		mistake: "A write that shortens nothing is acknowledged while the target lacks the note of the one before it.",
		edits:   []edit{{"node/evidence/await.go", `&& s.owes(s.shard.State(), req) {`, `&& false {`}},
		test:    test{"node", "TestADeadlineWaitsForEarlierEvidenceOfItsRecord"},
	},
	{
		name: "child-ships-before-its-parent", promise: check.Gone,
		mistake: "A split's child confirms an erase before a restore could learn of the split.",
		edits: []edit{{"backup/journal.go",
			`err == nil && s.AwaitsParent() {`,
			`false {`}},
		test: test{"store/shard", "TestEvidenceFollowsASplit"},
	},
	{
		name: "rules-confirmed-before-their-evidence", promise: check.Fenced,
		mistake: "A floor, a policy or a commit is confirmed before the backup target has it.",
		edits: []edit{{"store/shard/journal/journal.go",
			`if held := j.Held; held != nil {`,
			`if held := j.Held; false {`}},
		sign: unruled, seeds: 260,
	},
	{
		name: "shortened-deadline-leaves-no-evidence", promise: check.Gone,
		mistake: "A restore gives a record back the lifetime that it had in the backup.",
		edits: []edit{{"store/shard/prune.go",
			`w.notes.Deadline(replaced, record.ExpiresAt)`,
			``}},
		sign: revived,
	},
	{
		name: "restore-prolongs-a-policy", promise: check.Saved,
		mistake: "A restore holds a row to a deleted policy as if that were still in force.",
		edits:   []edit{{"backup/prove.go", `c.rules.Expired(record, c.ended)`, `c.rules.Expired(record, h.chapters[len(h.chapters)-1].ended)`}},
		test:    test{"store/shard", "TestWhatAPolicyHidAfterTheBackupStaysHidden"},
	},
	{
		name: "restore-checks-one-name", promise: check.Gone,
		mistake: "A restore misses an erase by another name than the row has in the backup.",
		edits: []edit{{"backup/prove.go",
			`c.rules.Erased(c.erases, record.Name, record.Lineage, record.Epoch)`,
			`c.rules.Erased(c.erases, record.Name, record.Lineage, record.Epoch) && (len(record.Lineage.Ancestors) > 0 || c.erases.Covers(c.rules.Hasher, []memory.Name{record.Name}, record.Epoch) ||
				c.erases.CoversIn(c.rules.Hasher, int(c.rules.Names.Era()), record.Namespace, record.Epoch))`}},
		sign: revived,
	},
	{
		name: "restore-ignores-a-lost-tail", promise: check.Gone,
		mistake: "Evidence without a hole counts as complete, though its end is missing.",
		edits: []edit{{"backup/evidence.go",
			`if have < end {`,
			`if false {`}},
		test: test{"store/shard", "TestAnyLossAtTheTargetIsRefusedByName"},
	},
	{
		name: "restore-repeats-revisions", promise: check.Linearizable,
		mistake: "A restored owner counts on from the backup, and gives out lost revisions again.",
		edits: []edit{{"store/shard/backup.go",
			`plan.Places, uint64(st.time), plan.Renames`,
			`plan.Places, 0, plan.Renames`}},
		test: test{"store/shard", "TestRestoreLowersNoCounter"},
	},
	{
		name: "newer-backup-follows-an-older", promise: check.Gone,
		mistake: "A backup can be restored though the target's cluster began with an older one, and never had its rows.",
		edits:   []edit{{"backup/source.go", `if base == 0 {`, `if true {`}},
		test:    test{"store/shard", "TestABackupThatARestorePassedOverIsRefused"},
	},
	{
		name: "restore-drops-a-due-policy", promise: check.Gone,
		mistake: "A restore takes a policy whose floor was being raised for one that the shards have logged.",
		edits:   []edit{{"backup/pulse.go", `if !p.isOutdated(waiting, plan, logged) {`, `if waiting.Version > plan.Fences.App {`}},
		test:    test{"store/shard", "TestARestoreKeepsEachPolicyThatNoShardHadLogged"},
	},
	{
		name: "claim-stops-no-shard", promise: check.Gone,
		mistake: "Survivors go on confirming erases after a restore has claimed their target.",
		edits: []edit{{"backup/lineage.go",
			`case len(l.Claims) > 0:`,
			`case false:`}},
		sign: sign{"a restore undid a survivor's confirmation", "beside survivors"},
	},
	{
		name: "claim-read-before-the-evidence-is-written", promise: check.Gone,
		mistake: "A shard reads the claim, and only then writes its evidence.",
		edits: []edit{
			{"backup/journal.go", "return s.checkUnclaimed(b)", "return nil"},
			{"backup/journal.go", "err = check()", "err = together(b, check, func() error { return s.checkUnclaimed(b) })"},
		},
		test: test{"store/shard", "TestARestoreHasEveryEraseThatSurvivorsConfirm"},
	},
	{
		name: "late-claim-is-taken", promise: check.Available,
		mistake: "A former leader's claim lands after its restore was refused, and stays.",
		edits: []edit{{"backup/lineage.go",
			`case l.isFormer(stream), slices.Contains(l.Streams, stream):`,
			`case slices.Contains(l.Streams, stream):`}},
		test: test{"store/shard", "TestAClaimThatIsGivenBackNeverComesAgain"},
	},
	{
		name: "survivors-notes-count", promise: check.Saved,
		mistake: "Notes that survivors ship after a restore are held against the restored cluster's records.",
		edits: []edit{{"backup/plan.go",
			`if claim != 0 && s.last.cut == nil {`,
			`if false {`}},
		test: test{"store/shard", "TestWhatSurvivorsShipAfterTheClaimDoesNotCount"},
	},
	{
		name: "late-write-reaches-a-deleted-backup", promise: check.Gone,
		mistake: "A leader checks that its backup is still wanted, and then writes whatever has happened since.",
		edits: []edit{{"backup/fence.go",
			`return b.Swap(name, placeholder, object)`,
			`return b.Put(name, object)`}},
		sign: lateRow,
	},
	{
		name: "backup-sealed-while-it-is-deleted", promise: check.Saved,
		mistake: "A former leader writes a manifest after the new one has deleted it.",
		edits: []edit{{"backup/fence.go",
			`case f.backup <= mark, l.isFormer(f.stream):`,
			`case mark < 0, l.isFormer(f.stream):`}},
		test: test{"store/shard", "TestABackupIsNotSealedWhileItIsDeleted"},
	},
	{
		name: "late-stop-deletes-later-backups", promise: check.Saved,
		mistake: "A leader that was paused in a stop deletes the backups of the target's next use.",
		edits: []edit{{"backup/task.go",
			`		err = checkOwner(b, stream)`,
			``}},
		test: test{"store/shard", "TestAPausedStopSparesTheNextUseOfTheTarget"},
	},
	{
		name: "refused-restore-keeps-its-claim", promise: check.Available,
		mistake: "A restore is refused while its claim still keeps the old cluster from confirming erases.",
		edits: []edit{{"control/restore.go",
			`if r := b.Restore; r.Claiming {`,
			`if r := b.Restore; false {`}},
		test: test{"control", "TestARestoreIsRefusedOnlyOnceItsClaimIsGivenBack"},
	},
	{
		name: "mount-point-passes-for-the-target", promise: check.Gone,
		mistake: "The calls of one shipment may reach different directories, so evidence lands under a mount point.",
		edits:   []edit{{"io/bucket/directory.go", `!os.SameFile(info, *d.first.Load())`, `false`}},
		test:    test{"io/bucket", "TestEvidenceUnderAMountPointConfirmsNothing"},
	},
	{
		name: "proxy-is-believed", promise: check.Saved,
		mistake: "A proxy's 404 passes for a missing object, so a restore takes an older backup.",
		edits:   []edit{{"io/bucket/s3.go", `storeOnly{transport}`, `transport`}},
		test:    test{"io/bucket", "TestOnlyTheStoreIsBelieved"},
	},
	{
		name: "versioned-bucket-accepted", promise: check.Gone,
		mistake: "A bucket that keeps what is deleted passes as a target.",
		edits: []edit{{"io/bucket/s3_check.go",
			`case config.Enabled():`,
			`case false:`}},
		test: test{"io/bucket", "TestAStoreThatCouldKeepErasedBytesIsRefused"},
	},
}
