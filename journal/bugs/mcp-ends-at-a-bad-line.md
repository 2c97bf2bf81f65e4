# One bad line ended `lethe mcp`

**How it showed.** A line on standard input that was not a JSON-RPC message ended the process.

**Cause.** Both our reader and the SDK's transport took the input as one stream of JSON values, and ended at the first error.

**Fix.** The transport is now our own, and reads lines. A bad one gets a JSON-RPC error with a null id, and the next is read.

**Not done.** Filtering lines before the SDK's transport does not suffice. By its source it also fails on a batch with two notifications, whose
empty ids it takes for a repeat.

**Cost.** A message must be on one line, as the protocol says. One that spanned lines used to be read.

**Test.** `TestABadLineIsAnsweredAndEndsNothing`, in `internal/edge/toolbox`.
