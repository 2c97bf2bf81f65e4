# A joined node could not restart once its key was revoked

**Found by** a tester of the operator's tools. `0a752e6` has it too.

**How it showed.** Without TLS, the admin key in a node's `--join-key` was replaced. At its next start the node exited with `unauthenticated`.

**Cause.** A member asks for the map at each start. That needs no key, but a wrong one is refused.

**Fix.** A member asks again without the key. So it still learns whether its id has run elsewhere, which starting from the stored members would have skipped.

**Cost.** None. To change its address it still needs a key.

**Test.** `TestAMemberRestartsThoughItsKeyHasBeenRevoked`.
