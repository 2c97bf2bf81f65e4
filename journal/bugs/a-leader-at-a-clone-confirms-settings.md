# A leader at a clone confirms settings

**Found by** a tester of backups.

**How it showed.** The control group's leader got a block-level clone of the target, and a list of templates was allowed.
After a loss 6 s later, the restore lacked the list and asked nothing. By reading, a former leader's late pulse could also replace a newer one until the next.

**Cause.** A change of the settings was confirmed by the leader's pulse alone, and any pulse replaced any other.

**Fix.** The change is confirmed once most voters have found that pulse, each at the target that it sees. If most miss it, the leader gives way. A pulse is swapped in, and leaves a later one of its cluster.

**What failed first.** The first plan had each voter save the settings, as it does the API keys. That needs a revision in the control state, and so a new store version. To look for the leader's pulse needs none.
The question is a probe's, with the pulse's time in a field that was unused there. A voter of `8f6e57b7` only probes, and counts as agreeing, so the fix holds once all voters are upgraded.

**Cost.** A change of the settings waits for one more request, and for most voters to reach the target. Each pulse takes one more read, or two if it is encrypted.

**Tests.** `TestALeaderAtACloneConfirmsNoTemplates`, `TestALateWriteUndoesNoSettings`.
