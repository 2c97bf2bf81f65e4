# A joined read got `conflict` at its deadline

**How it showed.** In a tester's record of 59,124 calls under faults, one get of the Go client ended with `conflict: a node has refused reads that were sent together (context deadline exceeded)`.

**Cause.** That error only tells joined reads to go alone. But if the first caller's context had ended meanwhile, any error was handed to those who had that context.

**Fix.** Only `unavailable` and `overloaded` are handed on. After any other error each read goes alone, and so gets its own.

**Test.** `client.TestARefusalOfAPartyReachesNoReadWhoseTimeHasRunOut`.
