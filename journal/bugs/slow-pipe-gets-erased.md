# The command line went on writing erased memories to a slow reader

**How it showed.** A tester of the clients piped `lethe list` into a reader that began 2 s after an erase was acknowledged. It got all 100 memories, of which the pipe had held 7.
`get`, `search`, `export` and `lethe mcp` did the same.

**Cause.** The validity was checked once, and then one blocking write took any time. [The gateway's fix](slow-client-gets-erased.md) had not reached these.

**Fix.** `outlet.Write` waits until the pipe has room, checks, and writes at most 4 KiB. Once the reply has lapsed, the check gets its memories again, by the gateway's rule. If one has gone, `get`, `list` and `search` fail.
`lethe mcp` breaks the line off and answers the call with an error. An export leaves that line out, since memories expire during any long one, and fails only if the line is half written.

**Not chosen.** To read an export's page again when it lapses: beside writers, a slow reader would never get past the last page.

**Cost.** Two system calls for each 4 KiB that goes to a pipe; a file is written as before. While a slow reader takes a reply, its memories are read again about every 750 ms, and the owner's erases wait that long. This was not timed.
An MCP client that ends at a broken line ends there.

**Test.** `TestASlowReaderGetsOnlyWhatMayStillBeShown` in `cmd/lethe`.
