# A batch that was refused for its work applied on its repeat

**Found by** a tester of the core. `0a752e6` has it too.

**How it showed.** 70 touches of 1 MB values got `too_large`. The values were replaced by small ones, and the repeat under the same key then gave those the touches' lifetime.

**Cause.** That refusal was not remembered.

**Fix.** From store floor 4 it is.

**Still open** below that floor. The refusal comes while the entry applies, and what versions 2 and 3 remember is frozen. A second entry, as for [a refused erase](refused-erase-passes-on-its-repeat.md), was not tried.
`TestABatchThatWasTooMuchWorkStaysRefusedAtFloor3` is expected to fail.

**Test.** `TestABatchThatWasTooMuchWorkStaysRefused`.
