# A restart hid a short put-back of the target

**How it showed.** A tester of the fixes to restores put a target back by 5 s while its one node restarted. 40 s later the status was sound, and a restore lacked 1,245 of 1,981 puts. Its reported time was true.

**Cause.** A node moves its bookmark only every 10 s, and looked for its last parcel only if it had sent that since its start. It did remember the delivery, so it wrote no patch, and every later parcel lay beyond a gap.

**Fix.** A node saves the name of its last parcel beside its own bookmark, and looks for it after a start, before it sends the next. A store may be behind, and name a parcel that has since been bundled. So a miss counts only if the target has no later parcel of that node.

**What was rejected.** To move the bookmark with each parcel, which costs a read and a conditional write at the target each time.

**Cost.** One small write to the node's store for each parcel. It is a new field in a record of the node's own, which the first release of store version 7 passes over.

**Test.** `TestANodeThatRestartsStillLooksForItsLastParcel` in `internal/node`.
