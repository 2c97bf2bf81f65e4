# A restore undid the schedule, and templates that applications had registered

**How it showed.** A tester of [the first fix](a-restore-undid-confirmed-policies-and-templates.md) lost the cluster just after each change. A retention of 30 days was 2 hours again,
and an application's list was gone. A list that was forgotten, registered and forgotten again was back.

**Cause.** Those two calls did not wait for a pulse. And the leader remembered which settings the target had, though a later pulse had replaced them.

**Fix.** Both calls wait, and each pulse with other settings clears that memory. If no pulse arrives, the schedule's status says so.
A registration then passes, since an application's puts do not wait for the target.

**Cost.** A new list waits for a pulse, or for 2 s while the target hangs.

**Tests.** `TestARestoreHasTheScheduleAndTheTemplatesOfApplications`, `TestSettingsThatWereOnceSavedAreSavedAgain`, `TestAScheduleThatTheTargetLacksSaysSo`.
