# A slow reader got an expired memory if its key had been saved anew

**Found by** a tester of the gateway's rechecks.

**How it showed.** While a reply of 9 MB waited in a gateway, one of its memories was touched to 1 s, and expired. Someone then saved that key anew, and the reader got the old value.

**Cause.** A recheck took any later revision for an overwrite, if no erase had come and the first deadline had not passed. A touch and a policy change neither.

**Fix.** The later revision must also have the same `created_at`, in the gateway and in the command line.

**Still open.** An import keeps its line's `created_at`, so a copy that is imported anew looks overwritten. The same tester showed that.
To let no later revision vouch would cut off every slow reader of a busy owner, and a row keeps nothing else of when it came. `TestALaterImportVouchesForNoExpiredCopy` is expected to fail.

**Tests.** `TestARepeatedReadVouchesOnlyForWhatStands` and `TestAMemoryThatWasSavedAnewVouchesForNoEarlierOne`.
