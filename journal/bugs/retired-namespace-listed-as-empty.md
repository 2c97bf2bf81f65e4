# Open: a retired namespace is listed as empty

**How it showed.** A tester of names committed `b/b` to `x`, then `b` to `z`, and `z` back to `b`. A list of `b/b` then succeeded with no memories, while they lived in `x` and a put there got `name_retired`.
Version 3 does the same.

**Cause.** A list took a namespace for live again as soon as a later re-key's new names covered it, without asking whether any name could have come.

**What failed.** To ask the proof whether a later re-key can have brought a name in. The model of histories then found one of eleven re-keys after which a live namespace counted as retired
(`TestHistoryAgreesWithModel`, `-rapid.seed=4822756942561490856`), so its memories could not have been listed. That is worse, and the fix is undone. Why the proof missed it is not known.

**Also open.** An erase of `b/b` gets `conflict` there, though the name has had one meaning; one of `x` works. The undoing claims every name in `b`, so `b/b` reaches no record any more, and the log refuses a name
that has a holder whom it does not reach. A leader's check cannot overrule the log. Letting a re-key claim only the names that it fills would change `resolve`, on which aliases, evidence, imports and restores
rest, and they would need both rules, each for its own part of a history. That has not been tried.

**Tests.** `TestANamespaceStaysRetiredForListsThoughItsParentComesBack` and `TestARetiredNamespaceCanBeErasedThoughItsParentCameBack` are expected to fail.
