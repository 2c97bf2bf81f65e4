# Two founders that had moved never met after a power loss

**How it showed.** A tester of membership moved founders 2 and 3 on real processes, and corrected only node 1's `--peers`. After a power loss of all, each
of the two waited for the other, and nothing was served.

**Cause.** For a founder, `--peers` comes before the map. Node 1 passes on only its detours, and had none.

**Fix.** A silent founder is also hailed where the map has it. That hail carries no link's challenge, so a former machine at a stale address gains nothing by it.

**Cost.** One small frame every 2 s for each silent founder whose two addresses differ.

**Option that failed.** Send all its mail there too. By reasoning: a former machine from before generations could then pass the challenge, and lose confirmed writes.

**Test.** `TestFoundersWithStaleListsFindEachOtherByTheMap` in `internal/node`.
