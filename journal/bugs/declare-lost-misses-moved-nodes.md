# `declare-lost` could not reach nodes that had moved

**How it showed.** On real processes. Five nodes lost power, one stayed dead, and the two that had joined came back on new addresses. The four found each other and waited
for the fifth. `declare-lost` said that only two nodes answer, also with the new addresses in `--peers`.

**Cause.** For a joined node the command went by the map, which only the control group can correct.

**Fix.** An address in `--peers` counts if that node answers there.

**Cost.** None. The operator still has to name the new addresses.

**Test.** `TestDeclareLostReachesNodesThatHaveMoved` in `internal/io/server`.
