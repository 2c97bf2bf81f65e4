package main

import "github.com/lanternway/lethe/internal/verify/check"

var (
	packedModel  = test{"store/packed", "TestStoreMatchesModel"}
	snapshotRoom = test{"store/packed", "TestASnapshotHoldsOnlyWhatItCanRead"}
	busyOwner    = test{"store/packed", "TestAScrubEndsBesideABusyOwner"}
	segmentFiles = test{"io/disk", "TestSegmentsOutliveAPowerLossAndStayRemoved"}
)

// The way of a row through the tiers, and into them.
var tierBugs = []bug{
	// The caches.
	{
		name: "commit-skips-cache", promise: check.Linearizable,
		mistake: "A write-back leaves an owner's old root in the cache.",
		edits:   []edit{{"store/packed/job.go", `j.store.roots.set(r.place, r.root)`, ``}},
		test:    packedModel,
	},
	{
		name: "stale-fill", promise: check.Linearizable,
		mistake: "A read fills the cache from a snapshot that a commit has overtaken.",
		edits:   []edit{{"store/packed/directory.go", `if !d.current(place, as) {`, `if false {`}},
		test:    packedModel,
	},
	{
		name: "old-snapshot-trusts-cache", promise: check.Linearizable,
		mistake: "A snapshot takes a value from the cache though a later commit has put it there.",
		edits:   []edit{{"store/packed/directory.go", ` || !d.current(place, as)`, ``}},
		test:    packedModel,
	},
	{
		name: "cache-outlives-snapshot", promise: check.Linearizable,
		mistake: "Cached rows are kept when a snapshot replaces their shard's state.",
		edits:   []edit{{"store/packed/batch.go", `s.roots.forgetAll(places.Contains)`, ``}},
		test:    packedModel,
	},
	{
		name: "erase-states-outlive-snapshot", promise: check.Gone,
		mistake: "Cached erase states are kept when a snapshot replaces them.",
		edits:   []edit{{"store/packed/batch.go", `s.states.forgetAll(func(memory.Hash) bool { return true })`, ``}},
		test:    packedModel,
	},
	{
		name: "fill-outlives-snapshot", promise: check.Linearizable,
		mistake: "A value that was being read when its range was dropped is cached afterwards.",
		edits:   []edit{{"store/packed/batch.go", "if b.cleared || len(b.drops) > 0 {\n\t\ts.states", "if false {\n\t\ts.states"}},
		test:    packedModel,
	},
	{
		name: "tag-passes-for-place", promise: check.Linearizable,
		mistake: "An owner gets the cached key of another whose place has the same tag.",
		edits:   []edit{{"store/packed/directory.go", ` || c.place() != place`, ``}},
		test:    test{"store/packed", "TestADirectoryGivesTheLastValueOrNone"},
	},
	{
		name: "late-pin-trusts-its-root", promise: check.Available,
		mistake: "A read without a snapshot follows a root whose segments have been removed since.",
		edits:   []edit{{"store/packed/cached.go", `bytes.Equal(c.owner.storedRoot(), c.root)`, `bytes.Equal(nil, nil)`}},
		test:    test{"store/packed", "TestACachedThatLoadsKeepsItsMoment"},
	},
	{
		name: "cached-pins-nothing", promise: check.Available,
		mistake: "A read without a snapshot keeps no segment between two of its loads.",
		edits:   []edit{{"store/packed/cached.go", `if unchanged {`, `if false {`}},
		test:    test{"store/packed", "TestACachedThatLoadsKeepsItsMoment"},
	},
	{
		name: "lent-value-is-recycled", promise: check.Linearizable,
		mistake: "An evicted value's buffer takes another owner's rows while a read still has it.",
		edits:   []edit{{"store/packed/cache.go", `it.loans.Load() == 0 && `, ``}},
		test:    test{"store/packed", "TestNoValueChangesUnderItsReader"},
	},
	{
		name: "kept-value-is-recycled", promise: check.Linearizable,
		mistake: "The buffer of a value that a snapshot has read takes another owner's rows.",
		edits:   []edit{{"store/packed/buffers.go", `it.kept.Store(true)`, ``}},
		test:    test{"store/packed", "TestNoValueChangesUnderItsReader"},
	},
	{
		name: "preload-takes-no-versions", promise: check.Gone,
		mistake: "A start's preload puts an erase state from before an erase into the directory.",
		edits:   []edit{{"store/packed/preload.go", `p.states.of(next)`, `latest`}},
		test:    test{"store/packed", "TestAPreloadLeavesNothingStale"},
	},

	// The log of tails, and its replay.
	{
		name: "tail-not-logged", promise: check.Saved,
		mistake: "A batch's rows go to their tail, but not to the log.",
		edits:   []edit{{"store/packed/batch.go", `s.log.append(b.Batch, b.record)`, ``}},
	},
	{
		name: "trim-overtakes-round", promise: check.Saved,
		mistake: "The log is trimmed up to where the round has entered its present stripe.",
		edits:   []edit{{"store/packed/writeback.go", `return r.written[r.stripe] }`, `return r.entered }`}},
		test:    packedModel,
	},
	{
		name: "written-covers-later-changes", promise: check.Saved,
		mistake: "A write-back vouches for the changes that came while it ran.",
		edits:   []edit{{"store/packed/job.go", `before: j.before})`, `before: log.end.index})`}},
		test:    packedModel,
	},
	{
		name: "release-drops-later-changes", promise: check.Saved,
		mistake: "A write-back takes all of a tail from memory, with what came while it ran.",
		edits:   []edit{{"store/packed/tail.go", `t.runs[t.frozen:]`, `t.runs[:0]`}},
		test:    packedModel,
	},
	{
		name: "replay-revives-dropped-rows", promise: check.Gone,
		mistake: "A start replays the rows of a range that was dropped later.",
		edits:   []edit{{"store/packed/log.go", `index < drop.before &&`, `false &&`}},
		test:    packedModel,
	},
	{
		name: "replay-drops-installed-rows", promise: check.Saved,
		mistake: "A start leaves out the rows that came after a drop of their range.",
		edits:   []edit{{"store/packed/log.go", `index < drop.before &&`, ``}},
		test:    packedModel,
	},
	{
		name: "drop-spares-a-job", promise: check.Gone,
		mistake: "A write-back that began before a drop brings its rows back.",
		edits:   []edit{{"store/packed/writeback.go", `w.drops++`, ``}},
		test:    packedModel,
	},

	// Folds, pages and their index.
	{
		name: "lapsed-change-uncovers-row", promise: check.Gone,
		mistake: "A write-back drops a delete, though the row lies in a tier below.",
		edits:   []edit{{"store/packed/fold.go", `e.Revision <= hiding`, `false`}},
		test:    packedModel,
	},
	{
		name: "rationed-changes-lost", promise: check.Gone,
		mistake: "The changes that one fold has no time for are forgotten.",
		edits:   []edit{{"store/packed/fold.go", `append(left, e), true`, `nil, true`}},
		test:    packedModel,
	},
	{
		name: "page-lapses-with-a-lasting-row", promise: check.Saved,
		mistake: "A page is passed over once its expiring rows have lapsed, though others never do.",
		edits:   []edit{{"store/packed/stored.go", `!p.lasting && `, ``}},
		test:    packedModel,
	},
	{
		name: "index-parts-skip-a-boundary", promise: check.Saved,
		mistake: "A lookup misses the posting with which a part of the index begins.",
		edits:   []edit{{"store/packed/index.go", `if next == parts.len() {`, `if true {`}},
		test:    packedModel,
	},
	{
		name: "index-forgets-waiting-postings", promise: check.Saved,
		mistake: "The postings for a part of the index that is not rewritten are dropped.",
		edits:   []edit{{"store/packed/pages.go", `next.latest = append(next.latest, its...)`, ``}},
		test:    packedModel,
	},

	// Segments.
	{
		name: "scrub-spares-full-segments", promise: check.Gone,
		mistake: "A Scrub leaves a segment that has only a little garbage.",
		edits:   []edit{{"store/packed/census.go", `c.live[segment] < size &&`, `c.live[segment] < size/2 &&`}},
		test:    packedModel,
	},
	{
		name: "scrub-ends-before-removal", promise: check.Gone,
		mistake: "A Scrub ends while segments that it has retired are still on disk.",
		edits:   []edit{{"store/packed/passes.go", `s.passes.asked != nil || s.retired.anyOf(s.passes.owed)`, `s.passes.asked != nil`}},
		test:    packedModel,
	},
	{
		name: "removal-overtakes-sync", promise: check.Saved,
		mistake: "A segment is removed before the commit that left it is durable.",
		edits:   []edit{{"store/packed/retired.go", `err := s.keys.Sync(); err != nil`, `err := error(nil); err != nil`}},
		test:    packedModel,
	},
	{
		name: "removal-ignores-snapshots", promise: check.Available,
		mistake: "A segment is removed while a snapshot may still read it.",
		edits:   []edit{{"store/packed/retired.go", "r.newest}\n\tr.pins[p] = true", `r.newest}`}},
		test:    packedModel,
	},
	{
		name: "snapshot-forgets-dropped-rows", promise: check.Available,
		mistake: "A segment is removed while a snapshot may still read rows there, of a replica that is gone.",
		edits:   []edit{{"store/packed/batch.go", `s.retired.followDrop(places)`, ``}},
		test:    test{"store/packed", "TestASnapshotOutlivesTheDropOfItsRows"},
	},
	{
		name: "snapshot-holds-later-segments", promise: check.Available,
		mistake: "A snapshot keeps segments that were written after it began.",
		edits:   []edit{{"store/packed/retired.go", `segment <= p.newest && `, ``}},
		test:    snapshotRoom,
	},
	{
		name: "snapshot-holds-other-shards", promise: check.Available,
		mistake: "A snapshot of one shard keeps the segments of all.",
		edits:   []edit{{"store/packed/retired.go", `p.places.Contains(results[i].place)`, `true`}},
		test:    snapshotRoom,
	},
	{
		name: "move-has-no-bound", promise: check.Available,
		mistake: "A Scrub copies all that is live before it frees anything.",
		edits:   []edit{{"store/packed/census.go", `c.cost[segment] <= room:`, `true:`}},
		test:    test{"store/packed", "TestAScrubNeedsLittleRoom"},
	},
	{
		name: "scrub-outruns-removal", promise: check.Available,
		mistake: "A Scrub goes on copying while a snapshot keeps what it has emptied.",
		edits:   []edit{{"store/packed/passes.go", `ps.asked.kind != counting || !s.retired.anyOf(ps.owed)`, `true`}},
		test:    test{"store/packed", "TestAScrubMakesNoSecondCopyBesideASnapshot"},
	},
	{
		name: "pass-chases-the-present", promise: check.Gone,
		mistake: "A Scrub stays at an owner for as long as more of its rows lapse.",
		edits:   []edit{{"store/packed/job.go", `f.now = min(f.now, j.cursor.began(place))`, ``}},
		test:    busyOwner,
	},
	{
		name: "pass-chases-deletes", promise: check.Gone,
		mistake: "A Scrub stays at an owner for as long as more of its rows are deleted.",
		edits:   []edit{{"store/packed/job.go", `j.cursor.spared = f.highestLeft + 1`, ``}},
		test:    busyOwner,
	},
	{
		name: "victim-takes-more", promise: check.Saved,
		mistake: "Values are still appended to a segment that is being emptied.",
		edits:   []edit{{"store/packed/census.go", `a.seal(segment)`, `_ = segment`}},
		test:    packedModel,
	},
	{
		name: "index-stays-in-victim", promise: check.Saved,
		mistake: "A part of an index is not moved out of a segment that is then removed.",
		edits:   []edit{{"store/packed/pages.go", " || f.mustMove(parts.at(i))) && rewritten < maxRewrites\n\t\tf.unfinished = f.unfinished || !worthIt && f.mustMove(parts.at(i))", `) && rewritten < maxRewrites`}},
		test:    packedModel,
	},
	{
		name: "segment-unchecked", promise: check.Linearizable,
		mistake: "A value is served from a segment though its checksum is wrong.",
		edits:   []edit{{"store/packed/segments.go", `err == nil && e.isWhole(stored)`, `err == nil`}},
		test:    test{"store/packed", "TestADamagedSegmentGivesNoWrongRow"},
	},
	{
		name: "missing-segment-is-written-anew", promise: check.Linearizable,
		mistake: "A node gives out the number of a segment that is missing, so that old roots lead into the new one.",
		edits:   []edit{{"store/packed/writeback.go", `if !s.passes.counted {`, `if false {`}},
		test:    test{"store/packed", "TestNothingIsWrittenBackWhileSegmentsAreMissing"},
	},
	{
		name: "every-segment-stays-open", promise: check.Available,
		mistake: "A store takes a descriptor for each of its segments, however few it may have.",
		edits:   []edit{{"io/disk/segments.go", ` && len(ss.open) < ss.maxOpen`, ``}},
		test:    test{"io/disk", "TestSegmentsKeepWithinTheirDescriptors"},
	},
	{
		name: "segment-append-unsynced", promise: check.Saved,
		mistake: "A root may lead to a value that a power loss takes away.",
		edits:   []edit{{"io/disk/segments.go", `file.SyncData()`, `nil`}},
		test:    segmentFiles,
	},
	{
		name: "segment-removal-unsynced", promise: check.Gone,
		mistake: "A power loss can bring back a segment that a purge has removed.",
		edits:   []edit{{"io/disk/segments.go", `ss.forget(id), syncDir(ss.fs, ss.dir))`, `ss.forget(id))`}},
		test:    segmentFiles,
	},

	// Purges and lapsing.
	{
		name: "purge-skips-scrub", promise: check.Gone,
		mistake: "A purge rewrites the files, though tails and pages still have the erased rows.",
		edits:   []edit{{"node/writeback/writeback.go", `w.store.Scrub()`, ``}},
		test:    test{"io/server", "TestAPurgeReachesEveryTier"},
	},
	{
		name: "scrub-leaves-the-log", promise: check.Gone,
		mistake: "A Scrub does not wait for the log of tails to be trimmed.",
		edits:   []edit{{"store/packed/passes.go", `s.writeBack.flushTo = s.log.end.index`, ``}},
		test:    packedModel,
	},
	{
		name: "scrub-leaves-hidden-rows", promise: check.Gone,
		mistake: "A Scrub passes over an owner whose deleted rows lie in its head or its pages.",
		edits:   []edit{{"store/packed/fold.go", `return all.due(f.now, f.thorough) || f.thorough && f.root.recentHides`, `return all.due(f.now, f.thorough)`}},
		test:    packedModel,
	},
	{
		name: "scrub-leaves-lapsed-rows", promise: check.Gone,
		mistake: "A Scrub spares a page that also has rows which lapse later.",
		edits:   []edit{{"store/packed/stored.go", ` || thorough && l.first <= now`, ``}},
		test:    packedModel,
	},
	{
		name: "row-with-keys-lapses", promise: check.Gone,
		mistake: "A row lapses though its value or embedding lies apart, and so that stays for ever.",
		edits:   []edit{{"store/barrier/packed.go", `r.flags&(valueApart|hasEmbedding|derived) == 0 && `, ``}},
		test:    test{"store/shard", "TestAConversionChangesNoAnswerAndLeavesNoKeyedRow"},
	},
	{
		name: "packed-row-never-lapses", promise: check.Gone,
		mistake: "A packed row that is in no expiry index is stored for ever.",
		edits:   []edit{{"store/barrier/packed.go", `if r.due != 0 {`, `if true {`}},
		test:    test{"store/shard", "TestRenewalLeavesOrderAndRevisionsAlone"},
	},
	{
		name: "capped-row-just-lapses", promise: check.Gone,
		mistake: "A packed row whose life a policy has cut stays on disk until its own deadline.",
		edits:   []edit{{"store/barrier/expiry.go", ` && deadline == row.deadline {`, ` {`}},
		test:    test{"store/shard", "TestTighteningAPolicyGetsExistingRowsSwept"},
	},
	{
		name: "rows-lapse-by-the-wall-clock", promise: check.Saved,
		mistake: "A write-back drops rows by its node's clock, and not by the logged time.",
		edits:   []edit{{"node/writeback.go", `Time: s.state.Time()`, `Time: w.n.host.Wall()`}},
		sign:    diverged,
	},

	// Snapshots of the logical state.
	{
		name: "snapshot-leaves-out-rows", promise: check.Saved,
		mistake: "A shard's snapshot has its keys, but not its packed rows.",
		edits:   []edit{{"store/shard/state.go", `spans = append(spans, layout.PackedRows(s.rules.Range))`, ``}},
	},
	{
		name: "chunk-resumes-every-owner", promise: check.Saved,
		mistake: "A snapshot's next chunk takes the revision at which it goes on for the later owners too.",
		edits:   []edit{{"store/packed/logical.go", `from = math.MaxUint64`, `_ = uint64(math.MaxUint64)`}},
		test:    packedModel,
	},
	{
		name: "install-keeps-old-rows", promise: check.Gone,
		mistake: "A snapshot is installed on top of the packed rows that the replica had.",
		edits:   []edit{{"node/install.go", `b.DropRows(places)`, `_ = places`}},
		sign:    diverged,
	},

	// The conversion.
	{
		name: "packs-below-the-floor", promise: check.Saved,
		mistake: "A new binary packs rows while the old one may still come back.",
		edits:   []edit{{"store/barrier/write.go", `o.state.Revision = max(`, `o.state.BeginPacking(); o.state.Revision = max(`}},
		test:    test{"store/shard", "TestAConversionChangesNoAnswerAndLeavesNoKeyedRow"},
	},
	{
		name: "conversion-forgets-its-cursor", promise: check.Saved,
		mistake: "A conversion does not store how far it has come among an owner's rows.",
		edits:   []edit{{"store/barrier/legacy_keyed.go", `o.Save()`, ``}},
	},
	{
		name: "conversion-leaves-keys", promise: check.Gone,
		mistake: "A converted row also stays under its old key, where no erase reaches it.",
		edits:   []edit{{"store/barrier/legacy_keyed.go", `o.remove(row)`, ``}},
		test:    test{"store/shard", "TestAConversionChangesNoAnswerAndLeavesNoKeyedRow"},
	},
	{
		name: "conversion-ignores-followers-room", promise: check.Available,
		mistake: "A conversion goes on though a follower's disk is nearly full.",
		edits:   []edit{{"node/upkeep/legacy_room.go", `return !c.rooms[id].enough &&`, `return false &&`}},
		test:    test{"node", "TestAConversionWaitsForRoomOnEveryReplica"},
	},
	{
		name: "conversion-waits-for-the-dead", promise: check.Available,
		mistake: "A conversion waits for ever for the room of a replica that has died.",
		edits:   []edit{{"node/upkeep/legacy_room.go", `c.began) < roomLasts`, `c.began) >= 0`}},
		test:    test{"node", "TestADeadReplicaHoldsUpNoConversion"},
	},
	{
		name: "write-back-outlives-drop", promise: check.Saved,
		mistake: "An owner stays due for write-back while a snapshot replaces it, and so loses its new root.",
		edits:   []edit{{"store/packed/writeback.go", `w.long = slices.DeleteFunc(w.long, places.Contains)`, ``}},
		test:    test{"store/packed", "TestAnOwnerThatWasDueForWriteBackArrivesWhole"},
	},
	{
		name: "rekey-copies-twice", promise: check.Available,
		mistake: "Segments are emptied of the rows that a re-key is about to rewrite anyway.",
		edits:   []edit{{"store/packed/census.go", `if j.rekeying {`, `if false {`}},
		test:    test{"store/packed", "TestARekeyWritesEachRowOnce"},
	},
	{
		name: "start-skips-patches", promise: check.Saved,
		mistake: "A start leaves out the moves that have not been written back.",
		edits:   []edit{{"store/packed/log.go", `unfit = s.replayPatch(ch, index >= upTo.rows)`, ``}},
		test:    test{"store/packed", "TestStoreMatchesModel"},
	},
}
