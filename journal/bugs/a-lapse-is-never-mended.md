# A target that was put back took no later put

**How it showed.** A tester of the listed bugs put a target back by 6 s. 90 s later a restore lacked all 770 puts since, though every node saw one sound target. Put back by 3 s, it lost a quiet node's last parcel, and the status stayed sound.

**Causes.** The pulse only reported a lapse, and a restore cannot use the parcels after a gap. And a node looked for a parcel only once it had sent the next.

**Fix.** The control group's leader asks for a backup when the pulse finds a lapse or misses the newest backup, or a seal misses a part. The pause between those doubles from 10 s. It never adopts a target. A node looks for its last parcel every 5 s.

**What failed first.** Only a lapse began a backup. But a control leader at a clone finds lapses there, and can seal a backup that the target never gets. So a missing backup counts too.

**Cost.** A lapse costs a backup, and a node makes one more read every 5 s.

**Tests.** `TestATargetThatLosesTheLastParcelOfAQuietNodeGetsANewBackup` and `TestALapseThatLastsTakesFewBackups` in `internal/node`. Neither the tests of witnesses nor the simulator call `lethe backup` any more.
