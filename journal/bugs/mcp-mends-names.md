# MCP made two keys one

**How it showed.** `save_memory` under the keys `"\ud800"` and `"\ud801"` saved both under U+FFFD, so the second replaced the first. Invalid
UTF-8 did the same, and of two `key` fields the last counted. HTTP refuses all three.

**Cause.** The MCP SDK decodes a tool's arguments leniently. The store's checks came later, and saw text that was already mended.

**Fix.** Each tool's raw arguments go through `api.DecodeAs`, which is HTTP's decoder. That holds on `/mcp` and on standard input alike.

**Cost.** The arguments are decoded once more; this was not timed.

**Test.** `TestArgumentsPassTheChecksOfHTTP`, in `internal/edge/toolbox`.
