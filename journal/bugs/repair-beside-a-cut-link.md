# Beside one cut link, a removal or a repair never ended

**How it showed.** A tester of membership dropped node 2's packets to node 3, of five nodes, and then killed or removed node 5. A shard on `[1 5 3]` stayed moving to `[1 3 2]`,
and so on two copies, until the link returned. Node 4 could have taken it.

**Cause.** A newcomer lost its place only if the control group's leader did not hear it. The plan knew nothing of the links that nodes report as cut.

**Fix.** The plan gets those links, with how long each has been cut (`internal/node/controller/cuts.go`). A node that is cut from one of a group's nodes is recruited last, and never for balance or zones.
As a newcomer it gives way after 30 s, if some other node has no such cut. Two nodes report a cut only while they share a group, so one that has lasted 30 s is remembered for 5 minutes.

**Cost.** A copy of over 30 s starts again elsewhere even if the cut would not have stopped it. A repair prefers a crowded zone to a cut link, until the zones are spread again.
A new control leader remembers no cuts.

**Test.** `TestARepairGoesRoundCutLinks` in `internal/node`.
