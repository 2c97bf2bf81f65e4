# A re-key or a policy by LangGraph's spelling covered nothing

**Found by** a tester of the connectors.

**How it showed.** A re-key of `memories/ana/notes` was accepted and moved none of her items, which are under `memories/{owner}/notes`. A re-key or a policy on `checkpoints/ana/trip` covered no conversation.

**Cause.** Only [erases](erase-by-a-threads-id-misses.md) looked out for those spellings. A policy with the right one, `{owner}/trip`, was even refused as a pattern.

**Fix.** A re-key's check counts a record as a collision if the patterns fit it only as LangGraph shows it (`migrate/spelling.go`). A pattern of one label does not count, or a user called `notes` would block the re-key of `notes`.
The control group sees no rows, so it refuses a new policy by the look of its labels, unless that is confirmed.

**Cost.** A policy on one conversation whose id has a `/` and no `{owner}` needs `--confirm`. The check does more for each row, which was not timed.

**Tests.** `TestARekeyThatSpellsLangGraphsNamesOtherwiseIsRefused`, `TestAPolicyThatMayMisspellAConversationIsRefused`.
