# A planned restart fails no call

The upgrade drill failed now and then with "a planned restart failed N calls", while every promise held. It did so in
one of six runs side by side.

## The drill miscounted

In three kept histories, all seven counted calls were deliberate repeats of a batch that reads and writes, made after
its first attempt had succeeded, while the fleet ran store version 2. Such a client cannot decode `not_repeatable`, so
it gets `outcome_unknown`, with no fault at all. Load was a wrong guess: three of those calls took 4 ms each.

| Option | Verdict |
|---|---|
| Answer an old client's repeat as version 2 did | No. Its reads would show the batch's own writes, which is a wrong answer. |
| Keep old callers from repeating | No. It changes the workload, and leaves that answer untested. |
| Count every such repeat below the store floor as served (7d09f8f) | Too wide. It covered new clients and calls that timed out. |
| Count it as served only for a caller of the old binary, and only if it was answered | Chosen. |

An older excuse went too: any write with sources could end in doubt below the floor. That was right for floor 1 only.

## The node was wrong as well

A stopping node gave its shards away at once. A batch whose reads are slow must renew its reply's validity, which only
the leader of the same term may do. So the client repeated it, and got `not_repeatable`. The drill's batches are too
quick to show this, and so were 66,000 quick batches over twelve restarts. Batches that take 300 ms did: 6 of 690
failed over twelve restarts, and none of 618 after the change.

| Option | Verdict |
|---|---|
| Wait for a moment without batches, as handing back does | No. On a busy shard none may come within the 5 s of a stop. |
| Refuse new batches, and hand over once those in hand are answered, or after 2 s | Chosen. Other calls are served meanwhile, and the client takes a refused batch to the next leader. |

A node of store version 2 still hands over at once, so a slow batch can lose its reads when one of those stops.
