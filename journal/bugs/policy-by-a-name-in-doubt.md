# A policy capped nothing, or took minutes to work out

**How it showed.** After some re-keys a policy on a retired namespace was `active`, and capped nothing. After 260 weekly re-keys, working out what one policy covers took 7 s, and for
another namespace had not ended after 3 minutes. Each shard did that on its loop whenever its rules changed.

**Cause.** The census of example names that also misled erases. After `{id}` has gone to `t:{id}`, its example owner is retired, so it finds no name live, and recurses through every earlier step.

**Fix.** A policy of store version 4 goes by the proof from patterns, whose work is bounded. Where that does not hold for all owners alike, the records that left the namespace get a proof
for their own owner. Below floor 4, a leader takes a policy only if the census agrees with the proof within a budget. A shard keeps either answer until it restarts.

**Cost.** Below floor 4, some policies get `needs_floor` after long histories. A costly policy that version 3 accepted still takes its census once for each shard at each start of a node,
until the floor is 4 (`census-at-each-start.md`).

**What failed.** One proof for all owners refused about one namespace in ten that was in use after five years, since re-keys for some owners make the answer differ. Calling a namespace live
if any owner uses it passed those, and the oracle then found policies that missed the other owners' records.

**Tests.** `workload.TestNamespacesInUseStayProvableAndCheapForYears`, `internal/store/shard/binding_test.go`, `control.TestAPolicyThatVersion3WouldGetWrongNeedsFloor4`, and the oracle.
