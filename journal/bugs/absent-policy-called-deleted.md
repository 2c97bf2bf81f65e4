# A program's delete of a misspelt policy succeeded

**Found by** a tester who followed the manual as a new user would.

**How it showed.** `/v1/admin/policies/delete` and `DeletePolicy` answered `deleted` for a namespace that never had a policy. The policy that was meant went on ending memories.

**Cause.** Callers repeat the delete until it says `deleted`, and the control group forgets a policy once every shard has dropped it. So the last poll looked just like a misspelt first call.

**Fix.** The leader refuses the delete of an absent policy with `not_found`, before the log, unless the audit trail has an accepted delete of that namespace. Each poll is audited, so a poller's entry stays among the newest of the trail's 20,000.

**What failed first.** Only the command looked, in the status. That check is gone.

**Cost.** A repeat gets `not_found` once its entry has left the trail, as after a restore. A leader of an older release still says `deleted`, and so does a repeat of a misspelt delete that it has accepted.

**Test.** `TestAProgramsDeleteOfAMisspeltPolicyIsRefused` in `cmd/lethe`.
