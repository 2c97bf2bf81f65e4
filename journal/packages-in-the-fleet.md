# Packages are in the store fleet, and a conversation goes whole

**The problem.** The store floor fenced nodes, gateways and Go clients, but no Python or TypeScript package. So the saver of version 5 could run beside a prune, and ruin the thread.
Every release of a package was 0.1.0, so `pip install --upgrade` kept the old one. And anyone, a model too, could erase one record of a conversation. In a thread of version 5 no read can notice that.

## Fencing

A package sends `Lethe-Store-Version`, and the gateway takes a lease at that version, as it does for app versions. The drain, its proof and the shards' fence then work unchanged.

Released packages send no version. Python's has a `User-Agent`. TypeScript's has none, so it is known by what it lacks: it sends `Lethe-Process` and `Lethe-Timeout-Ms`, a content type without a charset, and nothing that an HTTP library adds.
A hand-written client with just those headers is taken for it, and the refusal tells it to send a `User-Agent`. That missed the packages before version 5, and those behind proxies, so [the test has changed](bugs/older-packages-pass-the-floor.md).
To fence every caller without the header would have broken curl and LangGraph's stock clients.

A prune asks for floor 7 by a field of a batch. A header would not do, since a gateway of version 6 ignores unknown headers, but refuses unknown fields.

## Parts of a conversation

| Where to refuse | Why, or why not |
|---|---|
| In the shard, by a flag of the operation | The flag cannot be sent below floor 7, and a gateway learns of the raise after the shards. In between, the saver's own erases would be refused. |
| **In the Go client, which every gateway uses** | The name alone decides, and floor 7 fences every client without the check. Nothing new is sent or logged. |

A lease brings word of the raise only at its next renewal. So a client that has not heard of floor 7 asks the control group before such an erase. If that gives no answer in a second, the erase gets `unavailable`.
At first it went ahead, and a new gateway beside a node that paused for 3 s erased a head at floor 7. No other erase asks: not a whole one, not one with `part`, and not an older package's, which floor 7 fences anyway.

A part is a namespace of `checkpoints`, an id, and one of the saver's six labels. To refuse everything below `checkpoints` and an id would have hit programs that keep other things there, such as `checkpoints/model/run-1`.

The check of spelling needs rows, so the leader makes it. From floor 7 it tries `{owner}` and each name that the owner has had, for keys and for namespaces inside a thread.
It refuses only if the thread as spelled has nothing, so every live record stays erasable.

## MCP

A list leaves out the unindexed records of those namespaces. By the name alone, a user's memory in `checkpoints/game/values` was found by a search, but could not be read or forgotten.
No saver has ever indexed a record, so a forget there looks first, and erases only what is indexed.

To join several pages would show records from a reply that may have lapsed, since only a tool's last reply is checked. So the tool reads again with a larger limit, until one page has enough memories.

## Re-keys of `checkpoints`

All of these checks go by the first label, so a re-key to `archive` switched them off. Such a thread is of no use there, since the saver's label is fixed, but a second re-key can bring it back with a part missing.

| Option | Why, or why not |
|---|---|
| The checks follow the records | The Go client and MCP know no re-key of rows. Every record would need one more flag on the wire, whose byte is full, and a public field. |
| MCP goes by shape: unindexed, and under one of the six labels right below its thread | It would hide a user's own `calls/7/transcripts`. |
| Refuse by the patterns alone | `checkpoints/model` may hold other things, and `{kind}` fits `checkpoints` in clusters without a saver. |
| **From floor 7, a saver's record that would leave its shape is a collision, and so is its put beside such a re-key** | One test of a name, at the two places that already keep LangGraph's items findable. |

A cluster may have made such a re-key before. The way back stays open. Meanwhile the shard's leader, which knows the history, judges an erase by the former name: it refuses a part and a misspelt id.
`part` is not sent, so a caller who means a part gives the former name, which still reaches the record. MCP lists those records, which no saver can read, as it does any others, and cannot forget one.

At first the former name of a namespace was that of a key in general. A review showed two ways past that: a re-key that had also changed the keys, and one that had taken a single part, as `checkpoints/{id}/heads` to `tips/{id}` does.
Now the history is walked back by namespaces alone.

A misspelt id still passed where the re-key took only the labels below the id, under the new name and under the old. Its test showed worse: there the saver's own, rightly spelt delete passed too, and left the moved part.
Such a re-key leaves the thread's name live, so the erase covered nothing that had moved. To make it cover them would change what a logged erase means. So the leader refuses all three, and says how to go on.
Below store floor 7 none of these checks run, and an erase takes the names in its scope.

The collision first asked only that a record keep its shape. That passed a prefix for all keys, and a new id for one part alone. Now nothing but the id may change, and by a pattern that takes the whole conversation. A record may still go back to a name that it has had.
