# Logged effects

## The problem

Every replica applied every put in full, with a commit of its own. That was 44 of a put's 135 µs at peak. `Fresh` spared a follower the search for
a new name, but it still read the owner's erase state, and for an overwrite the root, the head and a page. For a cold owner those are reads of the disk.

## What the entry holds

The first idea was to log the finished row. A leader cannot make that where the request arrives: the revision, the times and the deadline all
depend on the entry's place in the log. They are also mere arithmetic. What costs is finding out, so the effect holds what was found: the place, the
erase state, and a stub of each replaced row. For a new name that is about 40 bytes. One `put` decides and stores on both ways, and only the source of
those three facts differs. So conditions, policies, fences and repeats need no assumption at all.

## Checking it without a read

| Option | Verdict |
|---|---|
| Compare the owner's stored state with the assumed one | Exact, but it is the read that we want to spare. |
| The leader checks as it proposes | Applying would then trust the leader's memory. |
| Require that no entry came between | Never true under load. |
| A table of late changes in the replicated state | Every replica takes the same way. But kilobytes would be stored with each commit, or else it is lost at a restart. Not built. |
| That table in each replica's memory | Chosen. |

So replicas may take different ways: one that has just restarted reads. They must then still store the same bytes, and count the same work, since a
request past its bounds is refused. That is why a stub carries the size of its row. In return, nothing new goes into snapshots or splits, and a
replica that ignores every effect is a running check. The simulator has such nodes, and so has `TestAReplicaThatIgnoresItsLeadersLooksComesToTheSameState`.

A hot owner's state is outdated by each of its puts, but its other names are not. So keys have marks of their own, and such a put reads only the state, from the cache.
Anything but a write or a renewal outdates all effects. That is one rule in place of one for each kind of entry, and costs only the puts then in flight.

## What each change gained

`BenchmarkApplyPuts` is one replica's applying and committing, in memory. Single runs on a busy machine, so trust the counts.

| Step | Allocations a put | µs |
|---|---|---|
| One entry for each commit | 23 | 10.4 |
| Runs of 32 | 19 | 9.8 |
| And effects | 18 | 8.2 |
| And memory that the run lends, with request ids out of Pebble | 3 | 5.4 |
| The same without effects | 4 | 7.0 |
| The same with effects, but runs of one | 8 | 7.8; without effects 6.7 |

`bench/compare`, three nodes on three cores, clients' CPU included. The builds with and without effects differ in one line. Each is one run, in alternating slices.

| Per CPU-second | Before | Runs, jobs and request ids | And effects |
|---|---|---|---|
| Puts in `concurrent` | 8,115 (123 µs) | 8,700 | 11,469 (87 µs) |
| Turns in `cold`, at 333 a second | | 547 | 580 |
| Turns in `cold`, 16 at once | | 750 | 989 |
| Puts in `cold` | | 1,580 | 1,787 |

The shorter slices of the same runs ranged from 3% worse to 35% better in `concurrent`. In `cold` two short slices of puts were 17% and 42% worse, the second while nearly all calls were refused.
A second pair in `concurrent`, on a busier machine, gave 6,323 before and 8,385 with everything. So the sizes are unsure. The gain in `concurrent` is more than the benchmark of one replica explains.

## What is left

In memory, applying and committing are about 27% of a node's profile, and a quarter of that is growing the owner's tail. On cold data applying is
6%. The leader's look is 23% there, and write-back 18%: to learn that a name is new, the leader reads the owner's recent value and whole head.
A filter of names in the root would spare that.

## What failed

- **Trying entries ahead spoiled their effects.** A node tries entries early to warm its cache, and evaluates a run again if it needs the disk. Each then
  found its own marks. The answers stayed right, so only a test that counts reads shows it. Now a trial leaves no mark, and an owner's mark keeps the change before.
- **100 ms of marks** looked ample beside a put of 1 ms. A saturated leader's puts wait that long, so it is now a second.
- **Lending one buffer to every request id** corrupted them, since the batch kept its arguments. The test of runs and the simulator both caught it. The batch now copies.
- **One planted bug survived the random histories.** A stub of a row that has lapsed changes no byte, only the counted work. It has a test of its own.
- **Inlining cost an allocation for each decoded row.** `Namespace.Code` makes a generic call, which moved the caller's `Coder` to the heap once it was inlined in another package.

## The rules in store version 7

A put must know its owner's erase state, and the row that it replaces. The leader **looks** where the request arrives: in memory if it has just read
that owner, and otherwise in a lane. It logs the put's **effect** beside the request: the owner's place and erase state, and for each
name that it has no row, or that row without its name and content. A replica then reads nothing, also for an owner that it has not cached.

The effect names the logged time of the state that the leader saw. Each replica remembers what its entries of the last second or two have changed, up to a few thousand names,
and reads whatever the entries since that time may have outdated.

| Between the look and the put | The replica reads |
|---|---|
| Nothing, or only other owners' writes | Nothing |
| Puts of the same owner under other keys | The erase state, which those have just cached |
| A put of the same key, or a touch, an erase, an import, a renewal, a sweep or a move of that owner | The erase state and the row |
| An order, a split, or entries that it has forgotten or applied before a restart | The same |

Fences, repeats, conditions and policies are checked as the entry applies, whichever way it takes.

There is no effect for a request that also touches, erases or imports, or while the owner's erased rows wait for the sweeper.
A row that is derived or shares a lifetime is always read. If all the names are new, every entry also says so, with the
owner's last revision. A replica that must read then looks only among later revisions, unless a migration has begun or ended since.

The outcome and the stored bytes are the same with or without the look. A third of the simulator's nodes ignore it, so that state hashes check it.
