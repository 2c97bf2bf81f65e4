# A program's delete of a misspelt policy succeeds

**Found by** a tester who followed the manual as a new user would. It is open.

**How it shows.** `/v1/admin/policies/delete` and `DeletePolicy` answer `deleted` for a namespace that never had a policy. The policy that was meant goes on ending memories. Only the command refuses it.

**Cause.** Callers repeat the delete until it says `deleted`, and the control group forgets a policy once every shard has dropped it. So the last poll looks just like a misspelt first call.

**What a fix needs.** The control group must remember deleted names, or the reply must say whether the call found a policy. The audit trail cannot stand in: it is bounded, so a poll could be refused.

**Test.** `TestAProgramsDeleteOfAMisspeltPolicyIsRefused` in `cmd/lethe`.
