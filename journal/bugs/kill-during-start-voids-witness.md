# A kill during a start voided the witness

**How it showed.** With node 3 down, node 2 was killed as it started. At its next start it waited for node 3, and their groups were down.
Of 200 processes killed at a random moment of their start, 2 had lost their witness.

**Cause.** A start draws a new count, syncs it, and only then tells the witness. In between the two are unrelated.

**Fix.** A start that finds the disk current also stores what the witness said, and the next start accepts that. Nothing is acknowledged
before the witness has moved on. The value has a key of its own: a longer count would have made an older binary rejoin.

**Cost.** One small write at each start.

**Test.** `TestNodeKilledAsItStartsNeedsOnlyAMajority` in `internal/node`.
