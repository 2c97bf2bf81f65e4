# After a planned stop of all nodes, each shard is backed up anew

**Found by** a study of speed, which saw the target grow by a whole backup.

**Cause.** A node that stopped sent its last parcel, but nobody knew that afterwards. The note of what the target has was saved only every 5 s, and it counts a parcel only once a peer has found it. When all nodes stop, those peers are gone.

**Fix.** A node that stops saves that note, and the parcels that still wait for a corroborator. It asks about those after its start, so the note never runs ahead of what a peer has seen. A miss then only drops the question, since the disk may be an old one. They lie in a field of the node's own bookmark, which `8f6e57b7` passes over.

On real processes, with 8 shards and a backup of 5 MB, a stop of all three nodes under load cost 8 patches and 4 MB before, and none after, in one run each.

**Cost.** Two small local writes at a stop. After a kill of all nodes the unsent writes are really gone, and patches are needed as before.

**Test.** `TestAPlannedStopOfAllNodesNeedsNoPatch`.
