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
  place of a new name. A write in doubt whose place changes now ends as `outcome_unknown`. That missed a repeat by a *new*
  call under the same key; see below.
- *An empty reply needs no validity*, which would let a slow scan that finds nothing finish. But a straggler could
  then return success after its fence. The session fetches a revision that cannot exist instead, which is quick.
- *A slow scan's follow-up is the reply.* That was a wrong answer, which the simulator and the drill both found: the
  rows were those of the scan's snapshot, but the epoch and a batch's other reads were the follow-up's. A reply
  could show an erase and miss a put before it, and `if_epoch` would have accepted work from before the erase. Now
  the reply is the first snapshot as a whole, and the follow-up only shows that its records still live.
- *A lapsed list keeps its first records.* A renewal moves a deadline under the same revision, so the simulator saw a live
  record handed on five seconds after the deadline that it showed. To read again would lose a batch's reads. The records now
  come from the follow-up, as a get's did already, and a search keeps its first scores.

## Repeats of a batch that reads and writes

**Problem.** A repeat ran its reads after its own writes. The repeat of a get and an erase said that there had been no record,
and the checker allowed it. The client's own retries are repeats, so a slow search was enough to cause it.

| Option | Why not, or why |
|---|---|
| Remember what the reads saw | Puts content where no erase reaches it. |
| Keep the first reply in the leader's memory for some seconds | It would hand on a record after the batch's own erase was acknowledged, and a repeat's answer would depend on luck. |
| Fail the whole repeat | Loses the writes' revisions and receipts. Kept only for clients that cannot decode anything else. |
| Remember which reads the writes changed | Exact, but a new stored form, so nothing below floor 3. And a later re-key can bring a write into another read's view. |
| **Work it out at the repeat, from the names and the erases' counts of derived records** | Chosen. It stores nothing. It errs toward refusing, since it follows a name through every past migration. |

An error is right, but a caller should meet it only in a fault. Three things had made repeats without one:

- The client sends again after a second of silence. The leader now refuses an attempt while an earlier one is being answered.
- Slow reads, or another caller's long validity, used up the reply's. The leader now renews it as it answers, if it has led
  throughout and no other request has erased the records. Holding off repeats is what makes that safe for the batch's own erases.
- A reply lapses in the client. It now first asks whether the records that it has got still live, as after a long scan.

Renewal in the client alone was weighed. It cannot know whether another holder of the key has had the erase acknowledged meanwhile.

## A key across an owner's rename

**Problem.** An erase of `new:ada` is remembered at that name's place. A rename then gives the name the place of `old:ada`, and
the repeat erased that owner.

| Option | Why not, or why |
|---|---|
| Count remembered ids as collisions, or move them | They hold no names, so no pattern can find them. |
| Keep new names closed until the ids are forgotten | Makes every owner rename 24 minutes longer. |
| Refuse keyed writes under new names for that long | The Python and TypeScript clients key every write. |
| **Ask the former place first** | Chosen. It costs keyed writes under a new name one more round trip, for 30 minutes after a client hears of the rename. |

A client that had just started could not tell an old rename from a new one, and so depended on the former place's shard. From store floor 5 the map dates the last rename.

Clients and leaders of store version 2 neither ask nor answer, so the gap stays until they are gone.

## The Go client at store version 7

A batch of gets and plain lists is a **small read** if it asks for at most 256 records in all. A larger one, or one with a
search or a filter, waits its turn among the node's long reads.

The client never holds a call back to wait for others. Calls that goroutines issue at the same moment mostly leave in one write.
An owner's gets and first pages of plain lists then leave as one request, unless they have options. Each still gets the answer, or the error, that it would have got alone.

- A scan that outlasts its validity ranks first and fetches the content in a second, short read. The answer,
  epoch and deadlines included, is the state that the scan saw. If one of its records changed in between, or its deadline passed, the client tries again, mostly without a new scan.

Before a write leaves, the client asks the kernel whether its connection has ended, and dials again if it has. A node
that has just been killed keeps its sockets open until the kernel has cleared it away, so a write in that moment is still in doubt.

A refused or broken connection sends the call to the next replica at once. A node that is silent for 250 ms keeps
its attempt while the call asks the other replicas too, and the first good answer wins. A replica holds an attempt during
an election, so the call is served as soon as that ends, and a slow erase or search is never cut short. While a node serves
the client's other calls it is not silent, and a late call waits there for a second or more before it asks again.
So it does once a follower has confirmed that leader. While a shard answers nothing, one call keeps asking for all that wait.

A write of over 64 KiB is not copied to the other replicas, whose links it needs for its own replication. The call asks them
with a small read, and sends the write to one that has become the leader. A silent node gets it again after a second, and one more for each megabyte.
