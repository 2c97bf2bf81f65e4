# Below store floor 4, a stale copy passed its trial behind an erase

**How it showed.** An erase of a source was in the log, and had yet to apply. A resent put of the derived record was tried, logged behind it and
applied, which brought the record back. A put with `if_sources_epoch` did the same behind a put that saved the record anew.

**Cause.** [The leader's trial](derived-record-revived.md) sees only what has applied. And it left the refusal for an absent record to the log, where the record was present again.

**Fix.** Such a put waits for its owner's erases in the log, as an erase waits for its proof. The trial [restates](refusal-of-a-trial-forgotten.md) the put of an absent record too.

That still let a batch through [whose trial ended at an earlier operation](trial-ends-before-the-copy.md).

**Not taken.** Having every such put wait for all of the owner's entries, as an import does. Every put through LangGraph's routes would take a commit of its own.

**Cost.** Below floor 4, such a put behind an erase of its owner waits for that commit, and so do the owner's writes behind it. None of this was timed.

**Tests.** `TestARetryIsTriedAgainstTheErasesAheadOfIt` and `TestAStaleCopyIsRefusedBehindTheWritesThatReplaceItsRecord`, in `internal/node`.
