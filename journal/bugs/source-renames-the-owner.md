# An erased copy came back once its source had renamed the owner

**Since then.** From store version 5, [the mirror rule](../mirror-rule.md) refuses the lines that were left, as `TestAnErasedCopyStaysOutThoughItsSourceRenamesTheOwner` shows.

**How it showed.** Import `ana`, erase her, rename her to `acme:ana` at the source, and import its next export. The memory was back under the new name.
So it was the other way round: import `acme:ana`, erase her, and import a file from before the rename.

**Cause.** The evidence of an import lies at its owner's place, and the two names lead to different places, as a rule in different shards.

**Fix.** An earlier attempt held that a sealed re-key has destroyed the former name. It has not: whoever has one name can open the other, and the exporting shard does so to find the place.
So a line lists its owner's `former_owners`, and a cluster that saves it [keeps them](former-owners-lost-in-a-third-cluster.md) for its next export. Before it sends lines, the client gives notice under each such name that its cluster
does not know as the owner's. That shard refuses if the name has had an import from the same clusters, an erase that may cover the line, or a notice for another place. Otherwise it closes the name to those clusters' lines.
One entry does both, so two imports cannot pass each other. The closure is noted at the backup target.

| Option | Why not |
|---|---|
| Only read the former place's traces | It misses the old file after the new one, and two clusters that rename one owner differently. |
| Close the name to every cluster | Two clusters that each have an `ana` could not be merged by renaming one's owners. |
| Refuse only the lines that have been here | The others would fill the new name, and the re-key that is the way on would collide. |
| An index by the source's `owner_id` | Every import of every owner would write to a second shard, and copies from before floor 4 are not in it. |

**Cost.** One more write for each batch and unknown former name, and the first waits for the backup target. Each such line is longer by those names. A confined key needs them too.
A cluster below floor 4 refuses such lines until it has the same re-key.

**Left at first, with no fix.** A file from below floor 4 has no former names. Let owners move one by one: B imports A's `ana`, with her record `profile`, and erases her.
In one history A touches that record, and renames `ana` to `x`. In the other, A has another owner `x`, whose own `profile` is older than ana's last put, and is put anew.
B keeps no value of ana's, and `TestARenamedOwnerOfVersion3LooksLikeAnother` shows the same bytes in both lines and both shards. It must stay out in the first and come in in the second.
A refusal would be sound, but the second is an ordinary move with no re-key in it: one erase would stop every later owner who has such a record. B would also have to search all its shards for each new owner.
A new binary at floor 3 could list the names, but version 3 refuses a line with a field that it does not know, and both must read each other's files there.
`TestAnErasedCopyStaysOutThoughItsSourceRenamesTheOwnerAtFloor3` showed it.

**Tests.** `import_notice_test.go`, and `TestAnErasedCopyStaysOutThoughItsSourceRenamesTheOwners` on real nodes.

**Found by.** Work on the fixes for imports.
