# Who bears out the time at a start

## Problem

A start with all clocks 30 days ahead has the same disks as a start after a true stop of 30 days. [Keeping the backup](leaps-of-the-clocks.md) gave a way back, but the memories still expired.
That design assumed that a long stop must need no operator. A wrong answer costs more than one command, so the assumption went.

## The rule

A node keeps the latest time that is known to have been reached. Its first present may be at most an hour past that.
Every source only raises that one number: the node's bookmark, its shards' logged times, the boot clock, a peer, the target's clock and the operator.

## Options

| Option | Outcome |
|---|---|
| Go by the shards' logged times alone | An idle shard logs seldom, so a short stop of an idle cluster would ask. Each node stores a bookmark every 5 minutes, for one sync. Older stores have only the logged times. |
| Ask after every long gap | Most long stops have a witness that is not the wall clock. |
| Let a node with an empty disk take any time | It would then be a running peer, and bear the wrong time out for all. So nodes without a present tell their peers what they know. |
| Send that as `LastTime` | A peer takes that for an agreement, and would wait for a node with an old disk. It has a topic of its own, which version 6 is not sent. |
| Date a file in a directory target | On a local disk that date comes from the clock in question. An S3 store on this machine is passed over for the same reason. |
| A flag at the start, with no time | It would stay in a service's command line. The command takes the time itself, and refuses one that the clocks contradict. |

## What no node can know

Clocks that are ahead by under an hour look like a stop of that length. A smaller bound would ask after every reboot of a lone node.
A peer of version 6 takes any time, and bears it out. So do nodes that all have empty disks, if they agree before they hear any other.

## The agreed time with few clocks

Among four or more nodes, one that has just started waits 10 s for a third clock before it goes by two, and two do not overturn the time that a node has.

With fewer than three fresh samples, a slightly wild clock or drift could carry the median away. The node then stamps by the earliest time that
may be right, and ends each reply's validity by the latest. A read of a record in its last moments may then have to wait until it has expired,
and a batch with such a read waits before it is logged. Every write and renewing read first waits for as long as the two times are apart, so that no lifetime begins before its call.
