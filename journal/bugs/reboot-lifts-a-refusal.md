# A reboot let a lone node serve the store that it had refused

**How it showed.** A lone node lost its newest commit log, and refused to start because it was behind its witness. Once the witness was void, as
after a reboot or in a new pod, it started without a word, and lacked the writes that it had confirmed.

**Cause.** The witness was the only record of the loss, and it lasts for one boot. To reboot a machine whose service does not start is a natural step.

**Fix.** The refusal writes the file `behind` into the store's folder, and no start opens a store that has it.

**Cost.** To go on with the old store, an operator deletes two files instead of one. A loss that no start has seen before the reboot still looks like an old copy.

**Not taken.** Keeping the witness's count in the file would let the latest files vouch for themselves after a reboot. It would also need the file
removed, durably, before the node serves. Replacing the folder removes the plain file anyway.

**Test.** `TestALoneNodeThatHasLostItsLatestWritesStops` in `internal/io/server`.
