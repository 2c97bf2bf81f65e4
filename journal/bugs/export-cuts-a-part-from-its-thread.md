# An export cut the older part of a split thread from the rest

**Found by** a tester of [the fix for split threads](raise-cut-threads-from-their-older-records.md).

**How it shows.** The release has split a thread by a re-key. From floor 6 each put moves both parts. After an export and an import, puts in the new cluster move only one, and the other expires alone.
A backup and a restore keep both.

**Cause.** A record in such a part shows no `expires_with` (`expiresWithAs`), so its copy gets a lifetime of its own. That was so before the fix too.

**Fix.** A part shows its thread while it has that one's deadline and last renewal (`CopiedWith`), as after any put or touch. Such a line is `unchanged` in its own cluster, which compares no lifetimes.

**Refused from floor 7.** A part with another deadline, or whose thread has no other record left, still shows none. A copy has only one deadline for a thread, which would end a part early or prolong it.
To show a lone part is unsafe too: the pass may bring records with another deadline into its thread between two pages.

**Tests.** `shard.TestACopyOfASplitThreadIsOneThread` and the two after it. `TestACopyOfASplitThreadWithTwoDeadlinesIsRefusedUntilItIsTouched` shows the refusal.
