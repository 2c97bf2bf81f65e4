# A run's own delete of a thread hid another's

**Found by** a tester of the fix that lets a chain start a thread over.

**How it showed.** A run read a conversation, and another process deleted it. The run then deleted it too, and saved the messages anew.

**Cause.** After its own delete, a run disregarded every earlier one.

**Fix.** From store floor 6, a run that has read the thread asks after its delete for the last erase with a lower epoch than its own. If that came after the read, or the get fails, the delete begins no new visit.
It need not ask if no epoch lies between the two. If that erase turns out to be the run's own, the later delete counts once the earlier does.

**What failed.** At first the run asked before its delete, and so missed one that came between the two requests. It also judged every delete by the run's first visit, so its second delete of a thread hid any other's.
Then it judged overlapping deletes by the one whose reply came first. A tester of that fix found that they hid another's delete between them, and failed the run without cause if the replies changed places.

**Not taken.** An erase's reply could tell of the one before it, but that reply is logged and remembered. To doubt whenever the owner's epoch has moved would fail runs that delete scratch threads side by side.

It stayed open below floor 6, where no read tells of an erase. No binary of today serves there.

**Tests.** `test_a_runs_own_delete_does_not_hide_anothers`, `test_a_runs_own_delete_does_not_hide_one_just_before_it`, `test_a_runs_second_delete_does_not_hide_anothers`, `test_two_deletes_of_one_run_may_overlap`, `test_overlapping_deletes_fail_a_run_only_with_anothers_between`, `TestAGetTellsOfTheEraseBeforeAnother`. What was left at floor 5 has gone with that floor.
