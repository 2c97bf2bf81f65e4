package main

import "github.com/lanternway/lethe/internal/verify/check"

var sponsorBugs = []bug{
	{
		name: "sponsor-vouches-twice", promise: check.Gone,
		mistake: "A sponsor vouches for a store to any later process.",
		edits:   []edit{{"node/sponsor.go", `cmp.Or(k.first, k.stopping) != mail.FromIncarnation`, `false`}},
		test:    test{"node", "TestASponsorVouchesOnlyToTheFirstProcess"},
	},
	{
		name: "sponsor-outlasts-other-mail", promise: check.Saved,
		mistake: "A sponsor keeps its token though it hears a third node.",
		edits:   []edit{{"node/sponsor.go", `if k.of != 0 && (k.of != mail.From || cmp`, `if k.of == mail.From && (cmp`}},
		test:    test{"node", "TestASponsorThatHasHeardAnotherNodeVouchesNoMore"},
	},
	{
		name: "witness-spares-the-verdict", promise: check.Gone,
		mistake: "A store with a token goes on by its witness, and its sponsor does not hear of that.",
		edits:   []edit{{"node/sponsor.go", `case n.syncer.DiskBehind:`, `case n.syncer.DiskBehind, n.syncer.DiskCurrent && !s.Unwitnessed:`}},
		test:    test{"node", "TestNoSponsorVouchesForAStoreThatHasGoneOn"},
	},
	{
		name: "token-never-lapses", promise: check.Gone,
		mistake: "A sponsor that was declared lost vouches for a store which has rejoined without it.",
		edits:   []edit{{"node/sponsor.go", `until: now + n.cfg.TokenLasts`, `until: now + 2*n.cfg.TokenLasts`}},
		test:    test{"node", "TestNoSponsorVouchesForAStoreThatHasGoneOn"},
	},
	{
		name: "any-verdict-vouches", promise: check.Gone,
		mistake: "A store without its witness goes on though its sponsor does not know the token.",
		edits:   []edit{{"node/sponsor.go", `s.Unwitnessed && verdict.Token != s.Token`, `false`}},
		test:    test{"node", "TestNoSponsorVouchesForAStoreThatHasGoneOn"},
	},
	{
		name: "doubt-ends-the-hold", promise: check.Gone,
		mistake: "A store with a token that a peer doubts rejoins at once, without its lost sponsor.",
		edits:   []edit{{"node/correspondent.go", `waits := c.n.awaitedSponsor() != 0`, `waits := false`}},
		test:    test{"node", "TestAStoreOnANewAddressStillWaitsForItsLostSponsor"},
	},
	{
		name: "verdict-outlasts-its-generation", promise: check.Saved,
		mistake: "A store that has begun a generation takes a verdict from before.",
		edits:   []edit{{"node/sponsor.go", `verdict.Round != n.sidelines.rejoins`, `false`}},
		test:    test{"node", "TestAVerdictCountsOnlyForTheGenerationThatAsked"},
	},
	{
		name: "drained-node-sponsors", promise: check.Gone,
		mistake: "A node gives a token though a later rejoin would not ask it.",
		edits:   []edit{{"node/sponsor.go", `n.soleCompanion(now) != from`, `false`}},
		test:    test{"node", "TestADrainedNodeSponsorsNobody"},
	},
}
