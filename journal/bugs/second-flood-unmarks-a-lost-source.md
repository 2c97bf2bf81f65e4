# A second flood of marks let an erased memory back in

**Found by** a tester of [the fix for marks that lose their source](owner-renamed-between-tenants-comes-back.md).

**How it showed.** A tenant imported from over 128 sources, and then in as many series of one source. Another tenant's older file then brought back what had been erased under the first one's name.

**Cause.** To take a mark's series away, the code listed the fields that it keeps. `LostSource` was not among them, so the mark spared other tenants again.

**Fix.** It clears the series, and keeps all else.

**Test.** `TestAMarkThatHasLostItsSourceOutlastsAFloodOfSeries`.
