# How the drill records, harms and judges

**Problem.** P2 is judged by a read's end, and the drill freezes readers at any instruction. An hour of
faults must fit in memory. Partitions must work without root.

## A read's end

Taking the time after the client returns is unsound: a pause in between makes an honest read look late.
Never pausing workers would leave the reply horizon untested. So a reader takes the time first, checks the
validity after, and reads again if it has lapsed. The cost is that the drill cannot catch a client that
skips its own last check, since the drill's check covers for it. That is left to the simulator.

## Rounds

A new cluster for each round is simplest, but never meets a long history of re-keys or a 12-minute window of
request ids. So there is one cluster, with fresh owners in each round, and only admin steps carry over.
Over 12 minutes and 964,407 calls on five nodes, the drill's resident memory was between 99 and 169 MB
whenever it was sampled.

## Network faults

A proxy in front of each node would also hold clients off, and hide a dead node's refused connections. A
relay on each directed link leaves clients talking to a leader that is cut off, which is the dangerous
case. It relays whole frames, so it can lose, repeat and reorder them, which a byte stream cannot.

## Can it fail?

Three bugs were planted with `go build -overlay`, one run each:

| Bug | Run | Result |
|---|---|---|
| An erase does not wait for the horizon | The story | P2 broken 21 times |
| A leader's lease never ends | `pause-leader,partition,one-way`, 1 minute | P3 broken 153 times |
| Every disk is taken to be current | `old-disk` | The node panicked at the first fault, which failed the drill |

## What it found

- A slow scan was answered with its first attempt's rows and its follow-up's epoch, a state that the store
  was never in. It showed under `lag`, and in batches that waited for an erase.
- Over HTTP, a list of namespaces had no epoch.

## Wrong guesses

- Wide erases on any owner would have wiped a seven-owner input in seconds. They aim at two owners only.
- Retrying a re-key that collides with the user's names is not enough. A record that is erased during the
  check does not collide, and a rollback then retires its name. New names now avoid the input's.
- Some writes end as `outcome_unknown` 250 ms into a fault. Those of evicted processes are by design: one
  attempt is in doubt, and the next is refused without being remembered. They do not count against a planned restart.
- A crash seen from outside was dated 2 s early, to excuse calls made before it showed. That put it before
  the writes that it should have tested. The excuse and the crash are now two spans.
