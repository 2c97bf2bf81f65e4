# When the gateway's embedder fails

Stand-in endpoints showed seven faults: a repeat of a saved put got `unavailable` once the endpoint was down, and the gateway
could not use an endpoint with a smaller batch, a shorter context, a slow load, a `Retry-After`, no indexes or zeros.
Nothing here was timed. Each choice was made by counting requests.

## A repeat

| Option | Cost | Chosen |
|---|---|---|
| Ask the shard before embedding | A second request for every write of both SDKs, which key them all | No |
| Ask after the endpoint has failed | Nothing, but one that hangs holds the repeat for 30 s, and a LangGraph try has 5 | No |
| Ask when it has failed, or taken 1 s | One request more, only for those | Yes |
| Keep embeddings in the gateway | Content that no erase reaches, and another gateway has none | No |

The question needs no new message, so it works at store floor 4. It is the write itself, without embeddings and with a not-after time long past.
A shard looks for the id before it looks at the time, and does not remember a late write. The fingerprint already left computed embeddings out.
`Recall` would save the log entry, but tells only that the id is known, and the result would take a further request.

A first try ended the question with an error value of its own. The gateway did not recognise that once it had passed through the Go client, and sent it out as a 404.
The gateway now goes by the code.

## Limits

A flag for the batch and one for the text would each be wrong until somebody had lost a save to it, and models count tokens, not bytes.
So the gateway halves what is refused, and remembers nothing. Under a limit of 10, 32 texts take 7 requests in place of 4. A 400 for another cause,
such as a wrong model, takes at most 12 requests for a batch before it is believed. A 500 is halved only if its body speaks of length, or an outage would
multiply the load, and a passing one would shorten an embedding.

## A cold start

A LangGraph try must end in 5 s, or its retries leave the minute in which the shard knows them. So the try still ends, and its request to the endpoint stays open.
Only one does at a time, which bounds what a hanging endpoint can make the gateway hold.

## The rules at store version 7

| The endpoint | The gateway |
|---|---|
| Answers 400, 413 or 422, or a 500 that speaks of length | Halves the batch, which starts at 32 texts, and then embeds half of the one text. The memory is saved whole. If 128 bytes are refused too, the request gets `invalid_request`. |
| Answers 401, 404 or another status that a retry cannot change | Gives `invalid_request`, with the setting to check |
| Sends `Retry-After` | Sends it nothing until then, for at most a minute. Requests wait if they have the time. |
| Loads its model for longer than callers wait | Keeps one request open for up to 2 minutes, so that the load ends |
| Gives all zeros | Saves or searches without an embedding |
| Answers one text with a 500 that speaks of `NaN` | The same, for that text alone. If a plain word fails too, the request gets `unavailable`. |
| Gives no `index` | Takes the embeddings in order |
