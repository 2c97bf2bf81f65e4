# Two MCP tools said less than they did, or more

**How it showed.** `forget_memory` under a retired owner's name said `erased: true` for a key that never was. `save_memory` replaces a memory
of the same key, but had `destructiveHint: false`, so a host might not ask first.

**Cause.** `forget_memory` looks before it erases, and took every outcome of the look but `not_found` for a hit.

**Fix.** If the look fails it still erases, and returns an error with the cause and the receipt. A key without `read` can never look, and gets
the receipt as before. `save_memory` is marked destructive.

**Cost.** A host may now ask before each save.

**Tests.** `TestForgetClaimsNoMemoryThatItHasNotSeen`, in `internal/edge/toolbox`, and `TestMCP`, in `cmd/lethe`.
