# A re-key took a policy off its memories

**How it showed.** A policy on `chat` waited for its floor while `chat/facts` went to `facts`, and never capped those. At store floor 2, a policy on `chat/facts` let go of them when `chat` went to `talk` and back.

**Cause.** A policy got its meaning only when it was ordered. One of version 2 knows moved records by their retired names, which a later re-key can claim.

**Fix.** From store floor 4 a policy is bound when it is set. While one is not bound, the leader refuses a re-key that could change what it will cover, and the reverse.

**Cost.** Those refusals, below floor 4. They name the policy.

**What failed.** A policy for the re-key's own version looked safe, but the floor that releases both orders the commit first. The oracle found that a new prefix for keys can claim a name too.

**Tests.** `control.TestAPolicyThatWaitsMeansWhatItDidWhenItWasSet`. The refusals of re-keys have gone with their tests, since older policies are now [restated](../restating-policies.md).
