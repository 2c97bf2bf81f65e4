# A missed turn to renew or touch was reported as "does not lead"

**Found by** a tester of full disks and rewrites.

**Cause.** A call that gives up quotes its last obstacle. After the leader's refusal it asks the followers, whose redirects then took that place.

**Fix.** A redirect that names a leader no longer replaces an `unavailable` or an `overloaded`. So a write whose leader was overloaded now ends with that code, whichever node answered last. It costs nothing.

**Test.** `session.TestAFollowersRedirectDoesNotHideWhyItsLeaderRefused`.
