# Retries without attempt timeouts

**Problem.** An owner must be served within 3 s of its leader's death, and a dead machine is silent. But an
erase rightly takes 750 ms or more, and a search of a million rows takes seconds. The client cannot tell these
from silence.

| Option | Why not, or why |
|---|---|
| A timeout for each kind of operation | A search's timeout must be longer than 3 s. Each timed-out write is in doubt for good, even if the node then answers. |
| A ping on each connection | Misses a node that is alive but cut off from its peers, and is a second mechanism for the simulator to model. |
| **Never time out; after 250 ms also ask the other replicas** | Chosen. While the first node leads, the others only say `not_leader`. Ids make the extra attempts harmless. A late answer still counts, and lifts the doubt. |

The price is two small messages every 250 ms for each slow call. None of this was measured against the others;
the choice is argued, and `internal/session`'s tests bound the lag after an election at 500 ms.

**Who does the work.** A call is a state machine that its own goroutine steps (`Call.Poll`). The connection's
reader only drops bytes in a mailbox. So decoding takes no lock, the last validity check is in code that the
simulator runs too, and there is one timer for each client rather than for each call.

**Wrong guesses.**

- *Ask for the maximum validity in a batch that reads and writes*, so that it never has to be repeated. But an
  erase in the next batch then waits 750 ms, and that batch's own reads lapse during the wait. It is 250 ms now.
- *An attempt can reuse the clock reading from the top of its poll.* After a pause during decoding, the re-read
  counted its validity from before the pause and lapsed too. Safe, but wasteful; a test of the pause found it.
- *A write can always be sent again under its id.* Ids are remembered by place, and an owner rename changes the
  place of a new name. A write in doubt whose place changes now ends as `outcome_unknown`.
- *An empty reply needs no validity*, which would let a slow scan that finds nothing finish. But a straggler could
  then return success after its fence. The session fetches a revision that cannot exist instead, which is quick.
- *A slow scan's follow-up is the reply.* That was a wrong answer, which the simulator and the drill both found: the
  rows were those of the scan's snapshot, but the epoch and a batch's other reads were the follow-up's. A reply
  could show an erase and miss a put before it, and `if_epoch` would have accepted work from before the erase. Now
  the reply is the first snapshot as a whole, and the follow-up only shows that its records still live.
