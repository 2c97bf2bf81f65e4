# A crowd of MCP calls takes a gateway past its memory

**Since then.** Store version 5 fixed it: calls wait at [fair gates in the gateway and the session](../admission.md). The test passes.

**How it showed.** A tester of the clients had 2,000 callers run `list_memories` for 100 KB each, through a gateway of 256 MB on two cores. It reached 324 MiB.
Since [reads take allowances](small-replies-fill-a-gateway.md) it reaches 267 to 271, and a quiet owner's get still takes nearly 10 s. With small results it stays at 189.

**Likely cause,** not profiled. A tool's read gives back its place and its allowance once it has been encoded. The tool, and then MCP's library, encode the result again, and nothing counts that.

**What failed.** Holding both until the tool has made its text: 285 and 258 MiB. Holding them until the reply is sent was not tried, since slow readers could then keep others out.

**Test.** `TestAToolsResultCountsUntilItIsSent` showed it.
