# The saver's wait

**Problem.** A step waited 1.18 to 1.41 times as long as with `PostgresSaver` at 50 turns, and 0.88 times at 500. The aims were 0.9 and 0.65, and better 0.75 and 0.5.

**Roofline.** LangGraph orders three commits in a row for each turn. A saver that keeps all in memory, and sends one tiny put for each call, waits 0.55 to 0.60.

**Result.** On an idle machine of 32 cores, in three alternating runs of two conversations each, version 6 waited 1.14 to 1.21 at 50 turns, and this build 0.90 to 0.99. At 500 turns it waited 0.57 to 0.60.
So **the aim at 50 turns is missed,** and so are both better ones. On three busy cores the same build gave 0.82 to 0.94 and 0.55 to 0.56, which flatters it.
There, eight clients that took turns at random gave 0.89 to 0.99 where one gave 0.81 to 0.93, and messages of 2,000 characters gave 0.68 to 0.70. These figures include that round's other work on the clients, the gateway and the put.

## What each change gains

The variants took turns in one process. Each figure is the wait over `PostgresSaver`'s at 50 turns, in five to seven runs, with both stores and the client on three cores of a busy machine.

| Change | Without | With |
|---|---|---|
| The four usual kinds of message bypass Pydantic. A message takes 1.8 µs to write in place of 6.9, and 5.9 µs to read in place of 16.7. | 1.06 to 1.17 | 0.97 to 1.04 |
| One request reads the latest checkpoint, against a client that has not seen the thread and takes two | 1.02 to 1.11 | 0.97 to 1.04 |
| Records under 2 KiB are not compressed | 0.97 to 1.04 | 0.87 to 0.95 |
| The leader does not look in a lane at an overwrite in a thread | It added 350 to 420 µs to a put | About 100 µs |

- **Messages.** The bytes and objects are the serializer's. A message takes the short way only if validation would leave it as it is, and its class has the fields and validators that we know.
  A first trial left out tool calls, content blocks and the details of usage, which real replies have. So the benchmark's replies now have a model's fields.
- **One request.** A client remembers where it last saw a thread's chains, and reads from there upward. Before, it asked for the very keys, which was wrong once another process had served a turn.
  The look for the latest head of all subgraphs travels in the same request. Any other checkpoint comes in one reply with its head, so a history takes one request for each, and not two.
- **Compression** is a real trade-off: a thread of short messages grows from 0.39 to 0.49 MB, where PostgreSQL has 1.7. Commit `0554a7aa` compresses all records.
  It gained more than zlib's own time, probably because each call of zlib hands Python's lock to LangGraph's other threads. The stream is still zlib's, so older savers read it.

## One record for each call was not built

The plan was a new format, with each channel's changes inside the head. A mock-up of it waited 0.83 to 0.88, against 0.91 to 0.98. But one that only left out the mark `saved` waited 0.83 to 0.91.
So the changes' own records cost nothing that we could measure, and the gain was the mark's. Most of that lay in the node: the leader's look at the overwritten row missed its lifetime's key, and went to a lane.
With that mended, the mock-up gains about 0.05, all of it still the mark's. Against that stand two things:

- `delete_for_runs` erases a run's heads, and a restore repeats that. A later checkpoint whose changes lay in those heads would be broken in the restored thread.
- The mark is how a prune or a delete learns of a save beside it, also those of the released saver.

So the format stays, and [is written down](../docs/reference/conversation-format.md). It needs no floor, and both savers can serve one thread.

## Wrong guesses, and what is left

- The mark was thought to be slow since its put scans for a lead. Letting an overwrite inherit the lead gained nothing.
- Random keys without a system call gained 0.02 or less.
- Every put into a thread asks whether its owner has had an import, which sends its apply off the node's loop. A build that skipped the question committed 100 to 300 µs sooner.
  It needs that answer, and the thread's lifetime, kept with the owner's cached state.
- The client's profile is now flat. Writing each message anew at every step is its largest part, a tenth, and is needed since nodes change messages in place.

## What the saver stores at store version 7

- A step saves only the channels that it has changed.
- Of a list, such as `messages`, it saves only the new or changed items. So a thread grows with its length, where others grow with the square of that.
  A message lies in the list's changes, once more in a summary of every 16 of those, and in the writes or the input that brought it.

A prune empties the older records. Each then holds only names, in a few hundred bytes, until the deadline that the thread had at the prune. A prune does not prolong a thread.

A turn takes six requests, and one more if the client has not seen the thread before.
