# A live voter left the control group after two others had died

**Found by** a tester of replication and membership.

**How it showed.** In a cluster of five, a zone with two nodes was lost just as a drain began. The group dropped the drained voter, and two of the remaining four were dead.

**Cause.** The leader counted a follower for a second after its last answer. The leaver's own acknowledgement then committed the step.

**Fix.** A voter leaves an odd roster only once most of the rest have answered a heartbeat that was sent after the step came due.
An even roster needs no such test: whoever commits the step leaves a majority.

**Cost.** One heartbeat more in a move that shrinks a group.

**Test.** `TestALiveVoterStaysIfTwoOthersHaveJustDied`.
