# Replicas filled their disks together, and every node stopped

**How it showed.** Three nodes with equal disks took puts until all three exited with `the disk is full`. No erase could then make room. Two thirds of each disk was commit log.

**Cause.** Nothing looked at the free space before a write was logged, and the commit log was bounded only by a count of files.

**Fix.** Each node measures what it can spare beyond the needs of erases and purges, and tells it with its answers to heartbeats, in a new topic (`node/space.go`).
A leader logs an eighth of that before it hears again, and refuses puts where a node without room is needed. Re-keys, restores, conversions and snapshots wait.
A full node runs purge passes back to back, and its leaders log the time, so that rows lapse. The commit log takes at most a quarter of the free space, and writes wait if shedding falls behind.
No stored form changes, so it works at every store floor, once a shard's leader and its full replicas have this binary.

The refusal travels as `rate_limited`, which all released clients turn into `overloaded` at once. They retry a plain `overloaded` until their timeout, and
such calls would use up a gateway's places.

**Tried, and failed.** Refusing only while a majority is full. Under a flood, two nodes ended a purge pass a second before the third, took 100 MB or more, and the third stopped.
So a node that was full together with another stays needed for 45 s.

Keeping back an eighth of the data. With half of each owner's rows erased, segments grew by a quarter before they shrank, and disks of 700 MB came within 10 MB of their end.
Giving the collector 64 turns for each other job hardly lowered that peak (126% for 128%). With a quarter kept back, and twice the dearest move, 59 MB stayed free.

Starting passes only at no spare room at all: a node that was left with 1 MB kept its erased rows until more puts came. They now start below 64 MiB.

**Cost.** A node cannot use a quarter of its data's size and some hundreds of MB: disks of 700 MB took 359 MB of small values, or 260 MB of large ones. With less than 4 GiB to spare it measures ten times a second.

**Left as it is.** One node that is full beside a well majority still fills up and stops. Touches passed, and [filled the disks](rewrites-escape-every-bound.md).

**Tests.** `internal/node/space_test.go`, `TestAMassDeleteFitsADiskThatHasNothingToSpare` in `internal/store/packed`, and `internal/io/disk/shed_test.go`; on real disks `internal/verify/faults/room_test.go`.
`TestANodeThatHasFilledItsDiskStartsAndPurges` filled its disk with puts, which no longer can; now it puts until they are refused, and another file takes the rest.

**Found by.** A stress test of `0a752e6`.
