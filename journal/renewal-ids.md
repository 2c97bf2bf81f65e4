# A renewing read has an id, and snapshots give way to rewrites

## A late copy of a read

A read with `refresh_ttl` changes a deadline, but had no id. A copy from a paused gateway renewed again after the answer, by up to 10 s (`TestASpareCopyOfAReadRenewsNothing`).

| Option | Outcome |
|---|---|
| Count the new lifetime from the call's start, so that copies agree | Needs no memory, but trusts the callers' clocks. A copy could still renew an older record that has moved into its page. |
| Remember the id only if something was renewed | Free for empty reads. But a copy of an empty read renews what it finds later, which was the batches' bug. |
| Log and remember every renewing read | Chosen. It is the rule that batches had, without its exception. |

The price is one entry for a renewing read that finds nothing to renew. That entry writes no row, so it waits for no room. A read that does not renew has no id, and its frame is unchanged.
On three local nodes of a busy machine, the medians of 1,000 gets in a row were, in three rounds: 28 to 96 µs without renewal, 617 to 790 µs with one, and 779 to 809 µs for a renewing get of a missing key.

A first guess was to draw a new id whenever a reply lapsed. A held-up gateway would then draw one too, and renew. So the id lasts until the shard refuses it,
and only the process that the caller waits on draws another. A ranking does not end an id, or the fetch that follows it could renew nothing.

A node of version 4 cannot read the id, and a running client does not hear that the store floor has risen.

| Option | Outcome |
|---|---|
| Always send it, and go on without after `needs_floor` | The first design. Against three nodes of the released version 4, all 400 of 400 renewing reads were refused once. |
| Learn the floor with each renewal of the lease | Leaves some seconds after the raise in which copies still renew. |
| Send none until the floor is known to be 5, and have a shard with that fence refuse a read without one | Chosen. A process that outlives the raise pays one round trip, once. A copy from before the raise is refused too. |

### How long the id is kept

The ids were first kept as those of writes are, for 12 to 24 minutes. But puts stop on a full disk, and these reads do not. One node on a tmpfs of 360 MB was filled until it refused puts,
which left 177 MB free. 256 callers then sent renewing gets of missing keys. After 6.06 million, in about seven minutes, the disk was full to the end and the node had stopped.

| Option | Outcome |
|---|---|
| Remember no id on a full disk | A late copy then renews again. |
| Ration these reads on a full disk | About 200 a second would fit, and records would expire while their renewals waited. |
| Keep a read's id for one to two minutes, in windows of its own | Chosen. A gateway sends no copy after one minute, whatever its stamp. The same run then served 9.3 million in 560 s, and never had under 149 MB free. |

The room that the ids take still grows with the rate of such reads, and nothing bounds that.

## Snapshots on full disks

A backup or a slow list keeps the garbage that a touch waits for, and the record can expire meanwhile.

| Option | Outcome |
|---|---|
| Let small touches trickle, as small renewals do | Delays the end, and leaves large ones waiting. |
| A leader whose touch has waited tells its followers to cancel | Exact, but takes a new message. |
| A node that has had no room for rewrites for 2 s cancels its own | Chosen. The node that holds the room knows it first, whether it leads or follows. |

It may cancel a backup while no touch waits. But that snapshot has then eaten an eighth of the room that erases need, which is reason enough.
The sending of a replica is not cancelled: a shard on full disks could then never regain its third copy.
