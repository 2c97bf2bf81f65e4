# A batch was always refused for the rate that its own trial had used

**Found by** the tester of [the gateway's trial of reads](batches-pass-a-gateways-memory.md), which caused it. The release does not have it.

**How it showed.** At a gateway of 512 MB, a key with a rate of 50 sent a batch of 80 gets and a put every 4 s. Each got `overloaded`.

**Cause.** The trial put the key over a second ahead of its rate, so the node refused the batch itself. Each repeat began with another trial.

**Fix.** The gateway then waits until the trial is paid for, and sends the batch once more. The reads still count twice.

**Test.** `TestABatchIsNotRefusedForTheRateThatItsTrialHasUsed`
