# Requests to S3: those that fail, and those in a row

## Failures that pass

One 503 on a conditional write refused a restore, and with 5% of them two of four new targets were refused. Conditional writes were sent once, and other requests twice.

Other requests now have five tries. Repeating every conditional write was the first plan, and is unsafe for a creation:

1. A writer's placeholder gets a 500, and is still on its way. Its second try succeeds, and its check passes.
2. The backup is deleted, with the placeholder.
3. The first try lands, with the same ETag. The writer's swap succeeds, and a deleted backup has rows again.

So the client repeats only writes with `If-Match`, of which at most one can succeed, and those that S3 says it has not done. After any other failure it reads the object.
A writer tries a placeholder again with other bytes. A check or a plan that still fails so is run again, 20 times, before it refuses anything.

`AWS_REGION` is not used, and the refusal says so. EKS sets it in every pod, so taking it would have moved targets that work today.

## An erase

It made eight requests in a row. The leader read the identity, listed the marks, put the notes, put the mark and read the claim. Then a voter read the identity, listed the marks and read the claim.
The next erase of that shard also waited for three more, which delete the former mark.

The proof needs two orders. A mark follows its notes, or a loss between them would leave a gap that refuses the restore. And whoever vouches reads the claim after the notes are at the target that it sees.

| Change | Requests in a row |
|---|---|
| Before | 8 |
| The identity and the listing go beside the notes | 6 |
| The voter reads the identity and the notes while the leader writes their mark, and then lists the marks beside the claim | 3 |

A restore has always read runs beyond the last mark, so the notes suffice. Two requests would need the voter to read the claim beside the notes. If the leader sees a clone, and a former leader's late
write brings the notes between those reads, that confirms an erase which the restore has missed. It is the planted bug `voter-reads-the-claim-early`.
The voter's listing first went beside its read of the notes, and the figures below are of that. But a repair's flag is a claim that only the listing shows, so it moved to the last step.
Notes may now reach a wrong target before the check has failed. They confirm nothing there, and after a failure the leader checks first again.

The changes were not timed one by one. Three nodes ran with SeaweedFS 4.18 behind a proxy that added 30 ms, on three cores of a machine with a load of 30. The runs alternated, and version 7's target was encrypted.

| Median, in ms | Version 6 | Version 7 |
|---|---|---|
| 30 erases, 250 ms apart | 273, 276, 275 | 108, 108, 106 |
| The slowest of those | 280, 455, 285 | 112, 114, 120 |
| 20 erases in a row of one owner | 367, 371, 366 | 106, 106, 106 |

One run of version 7 on a plain target had medians of 107, and one erase of 873 ms, which was not traced. An erase makes two more reads than before, one by each voter.

## What the requests cost

The prices are $5 for a million writes or listings, and $0.40 for a million reads.

| Evidence and its checks | Requests | A month |
|---|---|---|
| Three idle nodes, counted | 26 writes, 81 listings and 159 reads a minute, and a read every 2 s for the reserve | $27 |
| Each further node, computed | Every 2 s two listings and two reads, and one of each for each replica every 2 minutes | $14, and $0.12 for each replica |
| An erase, counted; those that gather in a shard share them | 2 writes, 5.5 listings, 10.5 reads and a delete | $250 for 200,000 a day |
