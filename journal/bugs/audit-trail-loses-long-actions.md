# The audit trail lost actions with long arguments

**How it showed.** Three policies with labels of 1,000 bytes left one entry, whose arguments were `{"too_long":true}`.

**Cause.** All arguments of over 1 KiB became that text, and equal arguments count as a repeat.

**Fix.** From store floor 4 the entry also has their first 448 bytes and their SHA-256, both taken after secrets and owners' names are left out.

**Cost.** The trail is replicated state, so below that floor it is as it was.

**Test.** `TestTheTrailKeepsEachActionWithLongArguments` in `internal/control`.
