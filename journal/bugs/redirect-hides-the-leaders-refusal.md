# A missed turn to renew or touch was reported as "does not lead"

**Found by** a tester of full disks and rewrites.

**Cause.** A call that gives up quotes its last obstacle. After the leader's refusal it asks the followers, whose redirects then took that place.

**Fix.** A redirect that names a leader keeps the words of an earlier `unavailable` or `overloaded`. No call ends with another code, or at another time.

**Test.** `session.TestAFollowersRedirectDoesNotHideWhyItsLeaderRefused`.
