package main

import "github.com/lanternway/lethe/internal/verify/check"

var encryptionBugs = []bug{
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
		name: "target-passes-for-plain", promise: check.Fenced,
		mistake: "A node believes a plain lineage at a target that its cluster had encrypted.",
		edits:   []edit{{"backup/vault/vault.go", `case !b.isEncrypted() && !v.encrypted.Load():`, `case !b.isEncrypted():`}},
		test:    test{"backup/vault", "TestATargetCannotBeMadeToPassForPlain"},
	},
	{
		name: "new-key-drops-the-old-data-keys", promise: check.Saved,
		mistake: "A change of key leaves the earlier backups unreadable.",
		edits:   []edit{{"backup/vault/vault.go", `slices.Clip(r.data)`, `Keys{}`}},
		test:    test{"backup/vault", "TestAChangeOfKeyNeedsAndAdmitsOnlyTheNewOne"},
	},
	{
		name: "key-changes-without-a-node", promise: check.Available,
		mistake: "The target changes to a key that a node which is down may lack.",
		edits:   []edit{{"node/controller/encryption.go", `return slices.Index(h.keys`, `return h.up && slices.Index(h.keys`}},
		test:    test{"node/controller", "TestATargetGetsOnlyAKeyThatEveryNodeHas"},
	},
}
