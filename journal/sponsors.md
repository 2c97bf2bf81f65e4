# A death and an orderly reboot among three nodes

**This was built, broken by its tester, and removed.** `9a89197b` has it, and `a31a8a6e` its last form. The bug is open. The text below is as of that commit.

| What the tester and the simulator showed | Outcome |
|---|---|
| [Two ways](bugs/a-sponsor-vouches-for-an-old-disk.md) in which an old disk was vouched for, and an erased record came back. One was a false step of the argument: B alone cannot know that it has missed no move. | Mended, and not attacked again |
| A sponsor that goes on in a copy while its former process runs brings an erased record back, where a rejoin would have waited. | Outside the fault model, but new |
| [Three nodes stopped in turn](bugs/two-nodes-wait-for-a-stopped-sponsor.md): the first two no longer served, though both had their witnesses. | Inherent |
| Harsh seed 1000007001: a store that still had its witness gave that up when its token lapsed, and then waited for the dead node. | Not mended. It should give up only once it hears another node. |

It traded one outage for another, and put a new argument under the promise that erased data stays gone. That argument failed at its first review.

**Problem.** A is dead, B reboots, and C is well. B's witness went with its memory, so B waits for A, and all shards stop until `declare-lost`.
A cluster of three [sidelines nobody](sidelining.md), since its control group is stuck in the same way. Three is the installed default, and a replaced pod counts as a reboot.

**Rule.** As B stops in order, C gives it a token, which B stores as its last write. At its next start B shows the token, and C vouches for that disk. The code was `internal/node/sponsor.go`. It needs floor 8, since version 7 would go by its witness and tell nobody.

## The argument

A disk with the token has all that B had confirmed when it stopped. So it is current unless some later process of B has counted in a majority. Take the first that did.

| It ran on | Then | So |
|---|---|---|
| The disk with the token, with or without its witness | Its replicas were held until C's verdict, or until the token had lapsed, also if a peer had it begin a generation | C has heard it, and vouches for no other process; or C vouches for nobody |
| An older or empty disk | It rejoined. That needs C's answer, unless C was lost, sidelined or replaced. | C has heard it. An old disk beside `declare-lost` is outside the fault model. |
| The same, with C sidelined or replaced | That takes entries which were committed without B, and so with C and another node | C has heard another node, and dropped the token |

A token passes only if both ends have all groups on the same three nodes, in their rosters and their maps. No move gets anywhere without one of the two, so C is still a voter. B alone [may have missed one](bugs/a-sponsor-vouches-for-an-old-disk.md).

The argument takes C to be one process. If C goes on in a copy while its former process still runs, that process is an old disk of the group, and B's disk from the stop would be a second.
The fault model excludes that, and it must: on real processes, such a pair returned an erased record. Without a token B would have waited for A. Neither of the two can tell it from the case that they are to serve.

The token is in C's memory alone, so no old disk of C brings a spent one back.

The other danger is B's former machine, whose witness still fits when a copy has gone on elsewhere. The copy begins a generation before it asks, and C syncs that before it answers.
The former machine is held until it has heard C, whose mail then has it rejoin. After the lapse it rejoins too, since A may never have met the copy.

## What was tried on paper

| Design | Why not |
|---|---|
| B sends its witness to C | B cannot know whether it arrived, or when. A late letter would begin a token after C had been replaced. A token from C has no such case: if B never stores it, it is void. |
| B gives up its own witness | If both survivors are restarted, C has forgotten, and neither serves. With the witness, any answer of C will do. |
| Every orderly stop takes a sponsor | Each restart would then need one particular peer. |
| A lost sponsor ends the wait at once | It may still run, behind a cut. The disk from the stop could then come back, and form a majority with it. |

## The price

If the sponsor dies for good while B is down, and A returns, B serves only after `declare-lost` and 10 minutes. Before, a B that still had its witness served at once.
That also meets an operator who stops all three in turn, and cannot start the last again, which is [an open bug](bugs/two-nodes-wait-for-a-stopped-sponsor.md). The simulator met it in one of the first 500 seeds, and now runs with tokens of 2.5 s.
Those mostly lapse before an old disk is back, and only one of 120 seeds met a vouching. So a range of seeds has tokens of a minute, and no other fault. Of its first 24, 8 fail if any verdict vouches, and 5 if a sponsor vouches twice.

A power loss, four nodes, and faults that come together [still wait](../docs/known-issues.md).
