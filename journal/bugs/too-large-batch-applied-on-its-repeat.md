# A batch that was refused for its work applied on its repeat

**Found by** a tester of the core. `0a752e6` has it too.

**How it showed.** 70 touches of 1 MB values got `too_large`. The values were replaced by small ones, and the repeat under the same key then gave those the touches' lifetime.

**Cause.** That refusal was not remembered.

**Fix.** From store floor 4 it is. What versions 2 and 3 remember is frozen, so below that floor the leader logs a second entry before it answers, as for [a refused erase](refused-erase-passes-on-its-repeat.md):
a put without a lifetime, under the batch's id. If a copy of the batch has applied in between, both get that result. This also covers a filter that is too costly below floor 3.

**Cost.** Below floor 4, one small entry for each such refusal. A repeat gets the code, in other words. From a leader with an older binary, it gets `expiry_required`.

**Tests.** `TestABatchThatWasTooMuchWorkStaysRefused`, `TestABatchThatWasTooMuchWorkStaysRefusedAtEveryFloor` and `TestTwoCopiesOfABatchThatIsTooMuchWorkAtFirstGetOneAnswer`.
