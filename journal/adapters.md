# Adapters are thin layers on the handle

## The problem

With plain adapters, ADK's memory and Pydantic AI saved an erased sentence back, and mem0 showed it to the model from its local file. Each framework saves after its model has answered, and most of its calls name an id and no user.

## The choices

| Question | Chosen | Rejected |
|---|---|---|
| How does ADK's `append_event` find the handle? | It rides on the `Session`, in the one private field that ADK's copies and its buffer pass on. A session that has been through JSON is held against the store. | A guard in a string, as in `ca2e42d8`. It cannot hold each event's revision, and so missed the erase of one. |
| How does `search_memory`, which names no session? | By a context variable that each read of a session sets | Telling all of the user's live handles. One turn's delete would then be excused in the others. |
| What if the whole session is added to the memory after each turn? | A record has the positions that were taken. | A look for each event's memory. It takes an erased one for new, and brings it back. |
| Does a memory go with its session's erase? | Yes, since it is a copy. ADK's own services keep it. | |
| Where do a memory's role and author go? | Into the names of fields, which no search reads | Plain values: "user" found every memory. |
| How does mem0's `get(id)` find the user? | Each request has its own `Memory`, which shares the model and the embedder. | Patching mem0's three tables of providers, with a directory from ids to users. No erase would reach that. |
| mem0's row for an `ADD` | It is told from the memory. That spares one of three commits; I did not time it alone. | |

mem0's filters needed `$or`, `$not`, `$exists` and `$contains`. A node asks for their floor when the request arrives, and not when it applies, since the log of version 2 may have a literal that looks like one.

## The frameworks' own tests

They were run from outside the project, with the adapter in the fixture's place.

| Suite | Passed | The others |
|---|---|---|
| ADK's contract for sessions, at `22d9bd699`, alone and behind `BufferedSessionService` | 109 of 114, and 4 more are marked to fail | Two list all users, which is refused: one user's page would lapse while the next is read. Two fail with ADK's own services too. One is marked to fail behind any buffer. |
| ADK's tests of its memory in a dictionary, which are no contract | 105 of 126 | Ten read its private fields. Five are of its own tokens and ties. One wants the first of two events with one id and no session. Five give a session's events in an order that it cannot have stored them in; see below. |
| The OpenAI Agents SDK's tests of `SQLiteSession` | 53 of 81 | 26 reach into SQLite. One wants its error after `close`, and one its error for an item that is no JSON. |

I ran no tests of mem0, Pydantic AI or Anthropic's package.

### The five rewinds

The dictionary orders events as they are handed to it. Our memory orders them as the session has stored them, which is also what ADK's prompts go by.
Three cases hand over a later snapshot in which an event has moved. In two, a rewind arrives before the events that it takes back, so the fixture stored it first. Stored in their true order, those stay out, and a test pins that.

## What a review found

| Fault | Fix |
|---|---|
| ADK's record of taken events had the memory's lifetime. Once it had expired, a living session brought back each erased memory. | It lies in the session's thread. |
| An event that the session did not have yet, as behind a buffer, was not in that record. Its erased memory came back, and a rewind missed it. | The record has such events by their ids. |
| After a callback had turned to another session, a recalled memory was held only by that one's handle. The turn saved its answer after the memory's erase. | The sessions that the task has appended to hold it too. |
| A message that only repeated a mem0 memory was derived from none. It outlived that memory's delete, and was in the next prompt. | Messages are also derived from the memories that the model was shown. A search and an add took 8.3 to 8.6 ms then, and 7.8 to 8.3 before, in three runs each on two cores. |
| mem0's `delete_all` with a `run_id` of `""` or `0` erased all of the user's memories. With `5` or `" a "` it erased none. | It reads its ids by mem0's own function. |
| A search failed if its query was a message of over 64 KiB. | The adapters cut the query. |

## The speed

[The figures](../docs/performance.md#agent-frameworks) meet the floor of PostgreSQL's wait, and miss the goal of half. With no store at all, the frameworks take 0.17 to 0.23 of it.
A turn of the OpenAI SDK is one read and two commits in a row, which the framework orders. Under a profiler, the adapter and the client took 3 ms of a turn's 25, so most of the rest is the wait for those requests.
With 300 turns of 1,000 characters, one run on two busy cores gave 0.80 for the OpenAI SDK, 0.75 for ADK and 0.58 for mem0.
