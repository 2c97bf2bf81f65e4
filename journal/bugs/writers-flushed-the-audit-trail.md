# Keys that only write could flush the audit trail

**Found by** a tester of mixed versions, certificates and keys.

**How it showed.** Three such keys registered a known list of templates in turn. After 64,000 calls, no admin's action was left in the trail.

**Cause.** Every registration was logged, and so audited. The trail guards only against one key alone.

**Fix.** The leader answers a known or a refused list from its state, without the log. New lists take turns, as calls that bear on names do, so a burst of one new list is logged once.
That left an entry for each new list. From store floor 8 no registration is audited.

**Tried first.** Every registration took a turn. Under `--quorum-reads` each then cost a round trip, and a tester of the fix held a policy up for 2 s with 1,000 callers on one machine.

**Tests.** `TestKeysThatOnlyWriteAddNothingToTheAuditTrail`, `TestOnlyANewListOfTemplatesEntersTheAuditTrail` and `TestKnownListsOfTemplatesShareOneRoundOfAQuorum`.
