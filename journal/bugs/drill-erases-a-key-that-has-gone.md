# The upgrade drill took a documented refusal for a failure

**How it showed.** The drill from version 2 ended once, at seed 365491, with all promises held. An erase of `r1/turns` `k0` got `conflict`.

**Cause, from the history.** Version 2 had given that namespace out twice. An erase of a key there is in doubt while the key has no record and its former holder lives, and the fleet may erase the drill's record first. The checker excused it; the script did not.

**Fix.** Each chain begins with one more record, whose key no other record has. So its name has no former holder, and the erase must succeed whatever the fleet or a policy has done. The rest of the chain is the same hot records.

**Tried first.** Saving the record again after a `conflict`. The fleet could erase that one too.

**Test.** `workload.TestAChainsFirstNameIsNeverInDoubt`, and `.ci/upgrade`.
