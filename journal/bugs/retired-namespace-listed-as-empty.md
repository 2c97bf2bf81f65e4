# A retired namespace was listed as empty

**Since then.** Store version 5 fixed the list by [the plain rule for names](../plain-names.md). The erase still gets `conflict`, which is now that rule: `TestARetiredNamespaceIsInDoubtOnceItsParentCameBack`.

**Found by** a tester of names. Version 3 does the same.

**How it showed.** The tester committed `b/b` to `x`, then `b` to `z`, and `z` back to `b`. A list of `b/b` then succeeded with no memories, while they lived in `x` and a put there got `name_retired`.

**Cause.** A list took a namespace for live again as soon as a later re-key's new names covered it, without asking whether any name could have come.

**Fix.** It follows the namespace back through the re-keys that leave keys alone, and stays retired if that leads to a retired one. Below store floor 3, a batch with writes keeps the old rule, since every replica runs its reads.

**Cost.** One more pass over the re-keys, for an empty page in such a namespace.

**What failed.** To ask the proof, which follows keys too. The model of histories then found a live namespace that counted as retired (`TestHistoryAgreesWithModel`, `-rapid.seed=4822756942561490856`).
After a rollback of `{k}` to `m:{k}`, the key `m:m:k` is live, since it has no twin, but the proof takes all of `m:` for retired. A second attempt hid from the proof each rollback whose patterns overlap.
The model then found the key `m:`, which has no twin either (`-rapid.seed=9579982003521291604`). Erases and policies use that proof, and [this gap misled them](name-without-a-twin.md).

**Left at first** if the parent's re-key changed keys too. `TestANamespaceStaysRetiredForListsThoughItsParentComesBackWithItsKeys` showed it.

**Also left.** An erase of `b/b` gets `conflict` there, though the name has had one meaning; one of `x` works. The undoing claims every name in `b`, so `b/b` reaches no record any more, and the log refuses a name
that has a holder whom it does not reach. A leader's check cannot overrule the log. Letting a re-key claim only the names that it fills would change `resolve`, on which aliases, evidence, imports and restores
rest, and they would need both rules, each for its own part of a history. That has not been tried. `TestARetiredNamespaceCanBeErasedThoughItsParentCameBack` showed it.

**Tests.** `TestANamespaceStaysRetiredForListsThoughItsParentComesBack` and `TestANameThatARollbackLeftBringsANamespaceBack`.
