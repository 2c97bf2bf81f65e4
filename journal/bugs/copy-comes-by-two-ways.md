# A copy that had gone came back through a third cluster

**How it showed.** C imports a memory from A at store floor 3. A touches and re-keys it, and B imports that and erases it. C's later export brought it back to B under the old name, on real processes too.
So did A's, if it was C that had touched and re-keyed it.

**Found by.** Work on the [fix for older files](older-file-from-before-a-re-key.md), by reasoning.

**Cause.** That fix goes by the order of exports, which says nothing between two exporters.

**Fix.** Once an owner has come from two clusters, and one of them had imported that owner itself, each line counts as exported when its content was put. A draft counted it as older than any file, which refused a large owner's new memories for good after one erase. From floor 4, two keys of evidence keep those two facts.
The exchange model allows that refusal, and no longer those that pedigrees rule out.

**Cost.** Such an owner's line is refused if it or a copy that has gone lacks a pedigree, and its content may be as old as that copy. That includes a later write to a known name. In 7,500 of the model's histories, three lines of new keys were refused on this ground alone. Not timed.

**Tests.** `import_relayed_test.go`.

## Still open, with no fix

| Case | Its twin, which must be saved | The attempt |
|---|---|---|
| C imports the newer write, B takes and erases it, and C then imports the older one with a binary of version 3 | Two memories of one batch. `TestAnOlderWriteThatAThirdClusterTookLaterLooksLikeAnotherMemory` shows the same bytes in the line and the shard. | Count each line of a cluster that has imported as older. It kept the memory out, but a first move from such a cluster failed as soon as one copy went. |
| B takes C's file at floor 3, and then A's | Two unrelated clusters that are merged: floor 3 stores the same list of two clusters for both. This twin is argued, not run. | Count each line of a second exporter as older. It kept the memory out, but one expired copy then refused all the other cluster's older memories. |

Either attempt stops an ordinary move with no re-key in it, and its way on, to remove `origin`, gives up more protection than it gains.

`TestAnErasedCopyStaysOutThoughAThirdClusterExportsItsOlderWriteLater` and `TestACopyThatCameThroughAThirdClusterAtFloor3StaysOutOfItsSourcesFile` are expected to fail.
