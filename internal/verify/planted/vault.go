package main

import "github.com/lanternway/lethe/internal/verify/check"

// These are about encryption, API keys in restores, failures that pass, and the short way of evidence.
var vaultBugs = []bug{
	{
		name: "evidence-in-plain-text", promise: check.Gone,
		mistake: "A shard forgets that its target is encrypted when it leaves the check of identity to its shipment.",
		edits:   []edit{{"node/parts.go", `keys.Inode, keys.Born = 0, 0`, `keys = wire.TargetIdentity{}`}},
		sign:    sign{"an object was not encrypted", "is written in plain text"},
	},
	{
		name: "box-takes-any-name", promise: check.Gone,
		mistake: "An encrypted object can pass for another.",
		edits: []edit{
			{"backup/vault/box.go", `content, []byte(name))`, `content, nil)`},
			{"backup/vault/box.go", `b[headerBytes:], []byte(name))`, `b[headerBytes:], nil)`},
		},
		test: test{"backup/vault", "TestEveryChangeOfAnObjectIsDamage"},
	},
	{
		name: "new-key-drops-the-old-data-keys", promise: check.Saved,
		mistake: "A change of key leaves the earlier backups unreadable.",
		edits:   []edit{{"backup/vault/vault.go", `slices.Clip(r.data)`, `Keys{}`}},
		test:    test{"backup/vault", "TestAChangeOfKeyNeedsAndAdmitsOnlyTheNewOne"},
	},
	{
		name: "evidence-under-a-lost-key", promise: check.Gone,
		mistake: "A node confirms evidence under a data key that it remembers, and that the target has lost.",
		edits:   []edit{{"backup/vault/vault.go", `if v.dataKey != "" &&`, `if false &&`}},
		test:    test{"backup/vault", "TestAKeeperWritesUnderNoKeyThatIsOutdatedOrLost"},
	},
	{
		name: "key-changes-without-a-node", promise: check.Available,
		mistake: "The target changes to a key that a node which is down may lack.",
		edits:   []edit{{"node/controller/encryption.go", `return slices.Index(h.keys`, `return h.up && slices.Index(h.keys`}},
		test:    test{"node/controller", "TestATargetGetsOnlyAKeyThatEveryNodeHas"},
	},
	{
		name: "revocation-skips-the-target", promise: check.Fenced,
		mistake: "An API key is called revoked while a restore would bring it back.",
		edits: []edit{{"control/keys.go", `wire.KeyRevoked && m.owesKeys():`, `wire.KeyRevoked:
	case false:`}},
		test: test{"node", "TestNoRevocationIsConfirmedAtACloneAlone"},
	},
	{
		name: "leader-alone-saves-the-keys", promise: check.Fenced,
		mistake: "A revocation is confirmed once the control group's leader has saved it, perhaps at a clone.",
		edits:   []edit{{"node/controller/saved_keys.go", `c.group.Roster().HasQuorum(`, `wire.HasMajority([]wire.NodeID{c.Self},`}},
		test:    test{"node", "TestNoRevocationIsConfirmedAtACloneAlone"},
	},
	{
		name: "revocation-ignores-a-claim", promise: check.Fenced,
		mistake: "Survivors confirm a revocation that a restore has missed.",
		edits:   []edit{{"backup/api_keys.go", `err = checkOwner(b, stream)`, `err = nil`}},
		test:    test{"backup", "TestARevocationIsInTheRestoreOrIsNotConfirmed"},
	},
	{
		name: "voter-reads-the-claim-early", promise: check.Gone,
		mistake: "A voter saves a request by reading the claim beside the notes, and not after them.",
		edits: []edit{
			{"backup/watch.go", `func() error { return CheckIdentity(b, w.Identity) },`, `func() error { return w.checkUnclaimed(b) },`},
			{"backup/watch.go", `first-1) }, func() error { return w.checkUnclaimed(b) })`, `first-1) })`},
		},
		test: test{"backup", "TestAVoterVouchesOnlyForNotesThatARestoreFinds"},
	},
	{
		name: "voter-looks-for-a-repair-early", promise: check.Gone,
		mistake: "A voter lists the marks, and so a repair's flag, beside the notes, and not after them.",
		edits: []edit{
			{"backup/watch.go", `func() error { return CheckIdentity(b, w.Identity) },`, `func() error { return w.seesMark(b, max(first, 1)-1) },`},
			{"backup/watch.go", `together(b, func() error { return w.seesMark(b, first-1) }, `, `together(b, `},
		},
		test: test{"backup", "TestAVoterVouchesOnlyForNotesThatARestoreFinds"},
	},
	{
		name: "mark-goes-with-its-notes", promise: check.Saved,
		mistake: "A leader saves a request by writing the mark beside the notes, so a loss between the two leaves a gap.",
		edits:   []edit{{"backup/journal.go", `together(b, identify, check, put)`, `together(b, identify, check, put, func() error { return s.mark(b, s.Last) })`}},
		sign:    sign{"a restore was refused", "the evidence has a gap"},
	},
	{
		name: "placeholder-is-put-twice", promise: check.Gone,
		mistake: "A writer tries a placeholder again with the same bytes, so the first try can undo a deletion.",
		edits:   []edit{{"backup/fence.go", `f.nonce+uint64(len(tried))`, `f.nonce`}},
		test:    test{"backup", "TestAFailedPlaceholderThatLandsLateUndoesNoDeletion"},
	},
}
