# A run's own delete of a thread hid another's

**Found by** a tester of the fix that lets a chain start a thread over.

**How it showed.** A run read a conversation, and another process deleted it. The run then deleted it too, and saved the messages anew.

**Cause.** After its own delete, a run disregarded every earlier one.

**Fix.** From store floor 6, a run that has read the thread first asks for its last erase. If that came after the read, or the get fails, the delete begins no new visit.

**Open.** A delete between that get and the run's own. The erase's reply would have to tell of the one before it. To doubt whenever the owner's epoch has moved would fail runs that delete scratch threads side by side.

**Tests.** `test_a_runs_own_delete_does_not_hide_anothers`. `test_a_runs_own_delete_does_not_hide_one_just_before_it` is expected to fail.
