# Two re-keys into a capped namespace passed the check, and ended memories

**Found by** a tester of the core.

**How it showed.** The policy on the old names had a hole, or a longer one waited for the next version. The re-key was accepted, and the policy on its new names ended those memories.

**Cause.** The check tried only the areas of the policy that gained names, and let any active policy vouch for the old ones.

**Fix.** It tries the areas of all policies, and compares each name's tightest cap before and after, at each version for which a policy waits.

**Tests.** `TestNoRekeyCapsWhatItsOldNamesPolicyLeavesOut`, `TestNoRekeyUndoesALooseningThatWaitsForItsVersion`.
