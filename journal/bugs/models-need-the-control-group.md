# At floor 6, a call that named a model needed the control group

**How it showed.** A tester of the upgrade's fixes stopped three of five nodes at store floor 6, and left one shard its majority. Gets were served.
But a gateway with an embedder answered every put and every search with `unavailable`, though a process that holds a lease is promised service then. `8f6e57b7` served them.

**Cause.** [An earlier fix](a-request-leaves-before-its-floor.md) asked the control group for the floor before it dropped a model's name.

**Fix.** The request's own shard judges that. The request goes without the names, and says that it is of store version 6. A shard with the fence of 7 refuses that, as it does any old process, and then gets the names under the same id.
So no name is dropped once the shard could keep it. Only a leader gives that refusal, and an evicted old node can serve nothing, so no stale answer counts. No form changes.

**Cost.** None at floor 6, where it saves a round trip. From a shard's fence until the process's next renewal after the raise, such a call is sent twice, and the node counts the first as `below_floor`.

**Tests.** `TestACallKeepsItsModelFromTheMomentOfTheRaise`, `TestTheAppsFenceRefusesAPutThatNamesAModel`, `TestAPutInDoubtStaysSoWhenItMeetsTheFence`.
