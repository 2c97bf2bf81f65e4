# TypeScript took every gateway for a proxy

**Found by** a tester of the fixes.

**How it showed.** With no proxy, a put below the floor got `outcome_unknown`, where Python got `below_floor`.

**Cause.** The fix for [repeats by a proxy](applied-write-reported-as-not-applied.md) looked for `Lethe-Direct`, but never asked for it. The tests' mocks sent it unasked.

**Fix.** A write sends the `Connection` header that asks.

**Tests.** "a write asks whether it has reached the gateway directly" in `faults.test.js`.
