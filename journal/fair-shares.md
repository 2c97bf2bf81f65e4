# One key, or one node, holds up the others

## Connections

One key could keep all of a process's connections busy. A newcomer's key is unknown until it has been let in.

| Option | Result |
|---|---|
| For each newcomer, cut off a connection of the key that holds most | Not built. It ends requests under way, and a caller without a key can make it happen. |
| Keep a 32nd open; in a crowd, a key with at least the mean share loses each connection after its reply | `TestOneKeysConnectionsKeepOutNoOtherKey` still failed. Newcomers within their second of grace filled that 32nd. |
| **The same, with an eighth** | It passes. Beyond an eighth, newcomers already displace each other. |

On busy cores the test still failed in one run of eight. A count of the refusals showed why: the room was full, with 237 to 341 newcomers where it takes 342 to displace one.
A yielding connection counted as known between two steps under the lock, and a hundred could wait there. A quiet key's arrival also took the one spare place.
It is now one step, and a seventh stays open. The first guess, that slow requests filled the eighth, was a real hole but not this one.

Idle connections go first. Otherwise a process that is full of them would close each busy one, again and again.

The open part was first taken out of the connections that keys could keep. That moved a cliff: a client that loses connections dials more, and each is a handshake.
These are single runs of `lethe bench --http` with one key and TLS, at a gateway of 256 MB with 819 connections, all on two busy cores. They give the calls answered, and calls a second.

| Callers | 730 | 780 | 1,000 |
|---|---|---|---|
| Version 6 | 99.99%, 8,643 | 99.8%, 5,719 | 97.7%, 1,784 |
| The open part within the 819 | 96.0%, 1,585 | 76.5%, 454 | |
| The same, but only for 5 s after the room was full. The churn kept it full. | 94.2%, 829 | 81.9%, 589 | |
| **The open part on top of them** | 100%, 8,579 | 99.97%, 7,048 | 74.7%, 324 |

Beyond the limit, one key now fares worse than under version 6. That is the price of letting another in.

One cure was tried and dropped: each newcomer that showed a key had later ones wait outside for a free place, and not put out a stranger. With 1,000 callers of gets,
88% of calls were answered with it and without, and 51 to 53% when all shared two cores. The callers' own cores were full either way.
The guess is that Go's transport dials for each call that finds no idle connection, so that every connection which yields brings more dials.

## Confined keys

The map holds the key of the hashes, and a client cannot route without it. So from store floor 7 a confined key gets none.
The first version broke `GET /v1/nodes` for such keys, and an import's refresh of the map: a gateway fetched the map with its caller's key.
A receipt still shows its owner's place, so a key that may erase can find owners of one shard by trial, at its rate.

945dcab8 also had every raise evict the leases that only confined keys use. That was taken out again.
The first key in the manual is a confined one for the operator's own app, and nothing tells it from a tenant's. A raise that came early shut such an app out
within a lease period, for good, where it had waited and could be withdrawn. All that it saved was to give `--evict` once only tenants are left.

## Replicas that stay behind

A starved follower cannot catch up, and a nearly full one has no room to. Such a replica is now rebuilt elsewhere after `--replace-after`.
Copies must not feed an overload. So it takes a shard whose other replicas are current, a newcomer that is well, and a node that has gained on no shard in that time.
The zones stay apart, so a zone that returns starts no copies into the others. Balance then leaves the node alone for an hour.
Gains count from the most shards that it was behind in. Counted from the first report, which may name one shard of hundreds, a node that caught up looked stuck.
With no spare node nothing changes, so both known issues stay for that case. Nodes do not report their free bytes: the plan goes by whether a disk is full.

## Small nodes under floods: not mended

The plan was to refuse less than 512 MB. That would break documented settings, and it would not be enough.
128 callers repeated one batch on three nodes, all on three cores of a busy machine. These are the nodes' peaks in MB, from one run each of 15 to 40 s.

| `--memory-mb` | Eight puts of 1 MB | Seven gets of 1 MB and an erase |
|---|---|---|
| 128 | 158 to 159 | 127 to 176 |
| 256 | 282 to 336 | 200 to 203 |
| 384 | 391 to 458 | |
| 512 | 493 to 526 | |
| 1,024 | 775 to 863 | |

At 256 MB the puts kept about 83 MB live on average, so most of the excess comes in bursts or is garbage. An entry is copied by the frame, by protobuf, by the log and by the tail.
At 128 MB the gets kept about 72 MB of pages live that `packed.extent.read` had loaded.
