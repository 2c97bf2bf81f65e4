# A touch hides a collision from a re-key's check

**Found by** a tester of the core.

**How it shows.** A colliding record was touched while the check was partway through its owner. The re-key committed, and a put to the former thread ended the moved record an hour early.

**Cause.** The check goes from an owner's newest revision down, and relies on later writes being held to its rules. A touch lifts a row above the cursor, and only puts are held to them.

**Fix.** While its shard's check runs, the leader holds the record of each touch, and of each imported line, to the check's own rules. If it collides, the write gets `conflict`, so the row stays where the check will find it.
Such a write first waits for a migration's order that is in the log. No entry's effect changes, and the bug remains in a shard whose leader runs an older build. A renewal keeps its revision, and so hides nothing.

**Not chosen.** A second look at the owner's newest rows is not enough, since a batch in the log may end that owner, and a new leader does not know where the check began.

**Cost.** During the check, the leader looks each touched record up once more, on its loop.

**Tests.** `TestATouchLiftsNoCollisionPastTheCheck`, `TestATouchWaitsForTheReKeyAheadOfIt` and `test_a_touch_hides_no_collision_from_a_rekeys_check`.
