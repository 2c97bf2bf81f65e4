# The audit trail lost actions with long arguments

**How it showed.** Three policies with labels of 1,000 bytes left one entry, whose arguments were `{"too_long":true}`.

**Cause.** All arguments of over 1 KiB became that text, and equal arguments count as a repeat.

**Fix.** From store floor 4 the entry also has their first 448 bytes and their SHA-256, both taken after secrets and owners' names are left out.

Below that floor every replica must store what the older binary stores. The leader cannot shorten the arguments, since they take effect. But the actor's
name has no effect, and is stored and compared as it was logged. So the leader appends the shortened arguments to it, and the listing moves them back.

**Cost.** While an older binary leads the control group, it lists such entries with that text behind the key's name.

**Not chosen.** A second, short call for the trail alone would be recorded as refused, and would keep repeats from sharing an entry.

**Tests.** `TestTheTrailKeepsEachActionWithLongArguments` and `TestTheTrailKeepsEachActionWithLongArgumentsAtFloor3` in `internal/control`.
