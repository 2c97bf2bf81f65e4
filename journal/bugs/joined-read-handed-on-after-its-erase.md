# A joined read was handed on after its erase

**Who found it.** A tester of the clients.

**How it showed.** In TypeScript, the second of two gets in a `Promise.all` resolved after the first one's work, with a record whose erase was acknowledged meanwhile: 10 of 10 rounds.

**Cause.** All shares of a reply were settled together, so every check of the validity ran before any caller's code.

**Fix.** Each share is settled in a turn of its own. Node runs all that follows from one before the next, as it does for replies that come apart.

**Cost.** One `setImmediate` for each joined read.

**Test.** "each is checked after the work of those before it".
