# The check of a re-key's spelling missed conversations, and refused sound re-keys

**Found by** a tester of [that check](misspelled-rekey-or-policy-covers-nothing.md).

**How it showed.** A re-key of `["checkpoints", "ana/trip"]` was still accepted, and moved nothing. One of `memories/{y}-{m}` was refused for the items of a user called `ana-smith`,
and one of `["checkpoints", "{app}/{id}"]` for any conversation without a slash in its id. A re-key from `memories/ana` to `memories/{{owner}}` could not be undone.

**Cause.** The saver keeps its records in namespaces below the id, and the check took those labels for a part of the id. Its test had a record without them. It also let a variable stand for the owner's name.

**Fix.** Only the second label is the id. The owner's name counts only if the pattern has it as text. A record may go back to a name that it has had.

**Tests.** `TestARekeyThatSpellsLangGraphsNamesOtherwiseIsRefused`, `TestARekeyToLangGraphsSpellingCanBeUndone`.
