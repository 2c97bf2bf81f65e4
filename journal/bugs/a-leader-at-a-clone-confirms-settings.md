# A leader at a clone confirms settings (open)

**How it showed.** A tester of backups gave the control group's leader a block-level clone of the target, allowed a list of templates, and went on erasing.
After a loss 6 s later, the restore lacked the list and asked nothing. After 25 s it had the list. In an idle cluster that was lost after 30 s, the restore asked about the time of the loss.

**Cause.** A change of the settings is confirmed by the leader's pulse alone. By reading, a former leader's late pulse can also replace a newer one until the next.

**What a fix needs.** Most voters must save the settings, as they do the API keys, and a restore must order the copies. That takes a revision of the settings
in the control state and in the voters' message, and so a new store version.

**Test.** `TestALeaderAtACloneConfirmsNoTemplates` is expected to fail.
