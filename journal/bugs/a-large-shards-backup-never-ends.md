# A large shard's backup never ends

**Found by** the first run at full size with a target ([run J](../real-machines.md)).

**How it showed.** Of 1,200 shards, all but six had written their parts after 110 s. One, with an owner of a million rows, had not after 7.5 minutes, when the run ended.
That was the first backup, so nothing could have been restored. Calls were not affected.

**Cause.** A part went as one chunk of 2 MB at a time, and each takes seven requests to S3 in a row. A busy node then rests for up to a second.
That shard needed over 150 s, and began again each time its leader changed: seven times, for faults and for starved hosts.

**Fix.** A step sends up to eight chunks side by side, one for each 48 MB of the node's caches. Nothing stored changes. [A slow link](chunks-side-by-side-never-cross-a-slow-link.md) gets fewer.
A part still begins again when its leader changes, since only the leader has the snapshot.

**Measured.** Three nodes, SeaweedFS behind a delay of 30 ms and four busy loops shared two cores, beside 1,000 calls a second. The builds took turns.

| A backup of 75 MB | Seconds | Read p99, ms |
|---|---|---|
| One chunk at a time | 27.2; 23.5; 23.0 | 25; 19; 25 |
| Eight | 13.0; 12.4; 13.5 | 26; 32; 26 |
| One, resting only for its processor time, in an earlier set | 18.9; 21.6; 21.7, against 19.9; 20.5; 19.9 | |

At full size the first backup then took 125 and 86 s. `8f6e57b7` took 347 on the machines of the 125.

**Wrong guess.** The last row was the first fix: we took the rests for the whole cause, since a step's wait for the target counts as work. It gained nothing here, and was not kept.

**Test.** `TestABackupSendsAsManyChunksAtOnceAsItsNodeHasRoomFor`.
