# JSON and validity at the gateway

## Our own walk over the JSON

`encoding/json` matches `Key` to `key`, keeps the last of two `owner` fields, and turns half a surrogate pair or a null
label into a different name. For an erase, each of these confirms the removal of the wrong record. On the way out it
compacts and escapes a `RawMessage`, and a value must come back as sent.

`encoding/json/v2` is strict, but needs `GOEXPERIMENT` in Go 1.26, would hold the user's value to the same strictness
(repeated keys are legal JSON), and also reformats raw values. It was not tried. `internal/edge/api` has the standard
library check the syntax, walks the text with gjson, and fills structs by their tags. A fuzz test holds the names it
reads to those of `encoding/json`.

## Which validity to report

A caller counts from its own send, and cannot know when the gateway's read was sent.

| Report | Fault |
|---|---|
| What is left at the write | Safe, but charges the gateway's time twice |
| The grant | Safe, but a reply that took longer than the grant, in an election or a huge search, is always dead on arrival |
| From the request's arrival to the true end | Safe and always of use, but a request for 100 ms is answered with 103 |

The gateway gives the grant when it has used less than half of it, and otherwise the third.

## What went wrong

`net/http` resends a POST that has an `Idempotency-Key` when a reused connection dies. If the gateway had been killed,
the second dial failed, and `internal/cli/remote` reported a write that may have applied as never sent. Writes now have no
`GetBody`.
