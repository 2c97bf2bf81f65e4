# `can-stop` vouched for a node that had just been removed

**Found by** a run of the commands' tests on busy cores, in which it failed once.

**How it showed.** Just after `lethe node remove 4`, `can-stop 4` said that the node may be stopped, where it should say that this id is no longer a member.

**Cause.** By reading: the command went by the map of whichever node answered, which may lag behind the control group.

**Fix.** It asks the control group, and goes by the map only if that does not answer in time.

**Cost.** Without a control group, the command takes that much longer.

**Test.** `TestSystemdDoesNotRestartARemovedNode` in `cmd/lethe`, which shows it only now and then.
