# A touch hides a collision from a re-key's check

**Found by** a tester of the core.

**How it shows.** A colliding record was touched while the check was partway through its owner. The re-key committed, and a put to the former thread ended the moved record an hour early.

**Cause.** The check goes from an owner's newest revision down, and relies on later writes being held to its rules. A touch lifts a row above the cursor, and only puts are held to them.

**Open.** No fix has been tried. The leader could vet each row that a write lifts while the new names are closed. A second look at the owner's newest rows is not enough, since a batch in the log may end that owner.

**Test.** `test_a_touch_hides_no_collision_from_a_rekeys_check` is expected to fail.
