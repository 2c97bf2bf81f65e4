# Late writes at the backup target

Three faults had one cause: a process checked something at the target, and acted on it later.

| Fault | How it showed |
|---|---|
| A restore read the evidence first, and took the target last. | Three of five nodes died, which silenced the pulse. A shard on the other two went on, and 7 of its 175 acknowledged erases came back. |
| A paused leader wrote a chunk after `backup stop`. | Erased content stayed, and the receipt said that no backup had it. |
| A former leader wrote a manifest between its deletion and that of its folder. | Seed 135271 listed a backup as complete that lacked an index. |

## Keeping a late chunk out

| Option | Why not |
|---|---|
| Check before each write, or after it and clean up | The pause falls between the two, or the process dies before it cleans up. |
| Wait until every former leader has answered | One dead node would hold up every deletion. |
| Signed requests that expire | It rests on clocks, and a directory has nothing like it. |
| Encrypt each backup, and delete its key | It works on any store, but is a new format, which would protect nothing until the floor is 3. The key's own write needs fencing too. |
| **A placeholder, a check, then a conditional write** | Chosen. The target itself refuses the write, and the format stays. A chunk of 2 MB costs two writes and four small reads. |

Only the last was built. A placeholder carries a nonce, and its request is never retried, or a late copy would let a late chunk in.
Objects are never replaced either: two leaders can reach the same logged time with different rows, and so the same name.

A directory has no conditional write, and a lock would be held for as long as its holder pauses. A writer makes its temporary file before
it compares, and every other writer or deleter removes such files first, so a stale rename finds nothing to rename.

## The claim

Numbered claim objects, each created once, would need only `If-None-Match`. But survivors of store version 2 read nothing but the last id in
`lineage`, so the claim had to go there, and `lineage` changes by compare-and-swap. An ETag is a hash of the content, so a value
must never come twice: a claim that is given back stays listed as former. That also turns away a former leader's claim that lands after the refusal.

The log decides the refusal, and only then is the claim given back. If the attempt that failed gave it back itself, a former leader could do so while its successor loads.

## What was wrong at first

| Guess | What showed it | Now |
|---|---|---|
| The claim is enough. | Reading the loader: survivors write evidence before they see the claim, and the restored cluster uses those epochs again. The next restore would be refused for a gap. | A restore stores where it cut each journal. |
| A stop can delete `lineage`. | A paused stop would delete the next one, and the backups of the target's next use. | It lists, then checks whose the target is, and leaves `lineage`. |
| A stop that finds the target not its own is done. | With a share unmounted, or a claim that is later given back, the backups remain. | It waits, and names `--target-lost`. |
| Shards hear of a stop soon enough. | In 2 of 400 seeds, erases failed between the stop's end at the target and the order's arrival. | The stream that has just vacated the target may confirm. |

## What the S3 library does

These were read in minio-go 7.4.1, and are held by tests against mocks.

| Assumed | Found | Now |
|---|---|---|
| An ETag goes back as it came | It strips quotes and adds them again, so a store that gives none never matches. | The header is set as it was given. Trying both forms was rejected: a store that ignores a malformed condition would write without one. |
| The check of a bucket shows that swaps work | It tried only writes that must fail, and a store that fails all passed. | It also tries one that must pass. |
| The endpoint is the host | For Amazon it picks the host by the region, prefers dual-stack, and takes an unknown region for `us-east-1`. | The region comes from the endpoint. A presigned URL shows the host, and a wrong one is refused. |
| Its chain of providers would do | That ends at the metadata address, unasked. A fetch uses the store's transport, has no deadline, and holds a lock that every call takes. A failed one fails calls while the last credentials still hold. | Only a named source is used, behind a provider with a deadline that keeps the last credentials. |
