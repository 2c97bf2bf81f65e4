# A call's last attempt outlasted its timeout

**Found by** a tester of the clients and connectors. Under kills and pauses, Python and TypeScript calls with a timeout of 2 s took up to 2.65 s.

**Cause.** Every retry got at least 1 s. That dates from the packages' first commit, which gives no reason. Some floor is useful: an attempt of a few milliseconds turns a refused write into one in doubt.

**Fix.** The floor is 0.1 s, or a tenth of a timeout below 1 s, and a call gives up where less would be left. So it may fail that much sooner. A lapsed reply still puts the deadline off once, by up to 1 s, since its cause may be a pause of the process.

**Tests:** `test_a_last_attempt_gets_only_the_time_that_is_left`, and its namesake in TypeScript.
