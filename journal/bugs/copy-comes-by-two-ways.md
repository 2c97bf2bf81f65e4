# A copy that has gone comes back through a third cluster

**Since then.** From store version 5, [the mirror rule](../mirror-rule.md) refuses the lines that were left, as `TestACopyThatWentStaysOutThoughItComesByTwoWays` shows.

**How it showed.** C imports a memory from A at store floor 3. A touches and re-keys it, and B imports that and erases it. C's later export brought it back to B under the old name, on real processes too.
So did A's, if it was C that had touched and re-keyed it.

**Found by.** Work on the [fix for older files](older-file-from-before-a-re-key.md), by reasoning.

**Cause.** That fix goes by the order of exports, which says nothing between two exporters.

**Not fixed: the fix was undone.** Once an owner had come from two clusters, and one of them had imported that owner itself, each line counted as exported when its content was put. Two keys of evidence kept those facts.
That kept the memory out, but it [refused plain increments](import-guards-refuse-ordinary-use.md): after one line from a second cluster and one expired copy, 50 of 50 rewrites at a source of version 3, in every later export.
A draft had counted each such line as older than any file, which refused a large owner's new memories for good after one erase.

**A second attempt** kept each copy's exporter in its evidence. A line counted as older only against another exporter's copy, and only if one of the two clusters had imported that owner.
Both of its forms passed the exchange model's 400 histories, and kept the memory out in all 16 cases of `TestACopyThatWentStaysOutThoughItComesByTwoWays`. Neither helped an importer at floor 3, which cannot store the exporter.
Both refused moves with no re-key in them, on real processes:

| Form | The move, in which one short-lived copy from the third cluster has expired | Refused | Test |
|---|---|---|---|
| For every line | The source's next increment | 50 of 50 rewrites | `TestASourceOfVersion3IsFollowedThoughAThirdClustersMemoryHasExpired` |
| Only for names that have had no import | The source's first file | 100 of 100 lines | `TestASourcesOtherMemoriesComeInThoughARelayedOneHasExpired` |

No evidence can tell every such line from a revival. In `TestAThirdClustersOlderWriteLooksLikeAnotherMemory` the lines and the shards are the same, and so are the exporters, but one line is another memory and must be saved.

`TestAnErasedCopyStaysOutOfAThirdClustersFileThoughItsSourceTouchedAndReKeyedIt` and `TestACopyThatWentStaysOutThoughItComesByTwoWays` showed it.

## Two cases that it never covered

| Case | Its twin, which must be saved | The attempt |
|---|---|---|
| C imports the newer write, B takes and erases it, and C then imports the older one with a binary of version 3 | Two memories of one batch. `TestAnOlderWriteThatAThirdClusterTookLaterLooksLikeAnotherMemory` shows the same bytes in the line and the shard. | Count each line of a cluster that has imported as older. It kept the memory out, but a first move from such a cluster failed as soon as one copy went. |
| B takes C's file at floor 3, and then A's | Two unrelated clusters that are merged: floor 3 stores the same list of two clusters for both. This twin is argued, not run. | Count each line of a second exporter as older. It kept the memory out, but one expired copy then refused all the other cluster's older memories. |

Either attempt stops an ordinary move with no re-key in it, and its way on, to remove `origin`, gives up more protection than it gains.

`TestAnErasedCopyStaysOutThoughAThirdClusterExportsItsOlderWriteLater` and `TestACopyThatCameThroughAThirdClusterAtFloor3StaysOutOfItsSourcesFile` showed it.
