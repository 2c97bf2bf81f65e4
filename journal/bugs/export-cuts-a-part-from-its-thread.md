# Open: an export cuts the older part of a split thread from the rest

**Found by** a tester of [the fix for split threads](raise-cut-threads-from-their-older-records.md).

**How it shows.** The release has split a thread by a re-key. From floor 6 each put moves both parts. After an export and an import, puts in the new cluster move only one, and the other expires alone.
A backup and a restore keep both.

**Cause.** A record in such a part shows no `expires_with` (`expiresWithAs`), so its copy gets a lifetime of its own. That was so before the fix too.

**Weighed, and not built.** To show the thread for every part would give parts with different deadlines one deadline in the copy, which can end a record early.
It could be shown once the deadlines agree. But an import into the same cluster would then meet a row whose lifetime is not that of its line, and the rules for that were not worked out.

**Test.** `TestACopyOfASplitThreadIsOneThread` is expected to fail.
