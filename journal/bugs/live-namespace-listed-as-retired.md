# A live namespace was listed as retired

**Found by** a tester of names. Version 3 has the shorter story. The [fix for a parent that comes back](retired-namespace-listed-as-empty.md) added the longer one.

**How it showed.** Commit `app` to `app/v2`, then `app/v2/chat` to `app/talk/turns`. A list or a search of `app/talk` got `name_retired` for every owner who had nothing there yet, though a put in `app/talk/turns` worked.
So it did after `app/chat` to `app/chat/turns`, `app` to `app/v2`, and `app/v2/chat` to `app/talk`.

**Cause.** A list asked only whether the keys directly in its namespace were retired, though it covers the namespaces below too.

**Fix.** Before it refuses, it asks the proof for a live name in or below the namespace. A doubt is not enough, or a retired namespace could be listed as empty. The release whose keys were rolled back is still refused.
Below store floor 3, a batch with writes keeps the old rule, since every replica runs its reads.

**Cost.** One proof for each read that gets `name_retired` for its namespace. It was not measured.

**Tests.** `TestANamespaceThatIsLiveOnlyBelowIsListedAsEmpty` and `TestABatchAppliesAsInVersion2ThoughItListsANamespaceThatIsLiveOnlyBelow`.
