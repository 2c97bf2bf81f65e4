# A confined key reached another tenant

**How it showed.** The owner `acme:bo-smith` was renamed to `globex:7`, and that was rolled back. A key for the prefix `globex:` then used
`globex:7`. The refusal gave it the name `acme:bo-smith`. A put under an idempotency key that acme had used got acme's result, and a put under
a new one used that key up, so that acme's erase got `conflict`. Separately, `GetTraces` with the key's own owner and another owner's place
returned that owner's count of writes and the time of its last erase.

**Cause.** A key was checked against the name in the request. The shard works on a place, and only erases were checked against where a retired
name leads. `GetTraces` took its place from the caller.

**Fix.** The permit carries the key, and `State.CheckReach` holds it to the owner that the name leads to. Reads pass it in `Admit`, and writes
just before they are logged. `GetTraces` is tied to its owner as `Recall` was, and a receipt that names an owner is held to the key's owners.

**What does not suffice.** A check before logging does not see the entry that retires the name, if that waits ahead in the log. The refusal at
apply would then give the name away. So the leader checks again when the entry applies, and answers `outcome_unknown` in its place.

Tying `GetTraces` to the name's places does not suffice either. Store version 2 let a name pass between owners, so a former place may be another
tenant's. Its traces need a key for that tenant. A `Recall` there stays allowed, since each keyed write needs it, but it holds up no erase. Its
reply also held that place's epoch, so polling it counted and dated the other tenant's erases. It now holds none (`TestARecallCountsNoErasesOfAFormerHolder`).

That `Recall` also confirmed guessed idempotency keys, which has [a file of its own](guessed-idempotency-keys.md).

**Cost.** No entry or message changes. After a rename out of a key's owners, the old name gets `forbidden` where it got `name_retired`.
Resolving a name costs nothing until a migration has renamed owners; this was not timed.

**Tests.** `TestARetiredNameLeadsAConfinedKeyToNoOtherTenant`, `TestAWriteThatARollbackOvertakesIsToldNoName`,
`TestAReusedNameLeadsAConfinedKeyToNoFormerHolder` and
`TestAConfinedKeyReadsOnlyItsOwnersTraces`, in `internal/node`.
