# An import skipped a line that changed only the model

**Found by** a tester of re-keys, erases and search.

**How it showed.** A line with another `embedding_model` was "there already", and the memory kept its old one.

**Cause.** A shard compares only the floats, and does so while it applies the entry.

**Fix.** `lethe import` reads back each unchanged line that names a model, and refuses it if the memory has another. To save the edit would change an entry's effect, which needs a new store floor.

**Cost.** A repeated import reads those memories once more. In one run each, 30,000 small lines took 1.6 s for 0.9 s, and 3,000 with 1,536 dimensions 1.7 s for 0.7 s.

**Still open** for a key that may not read, and for callers of the HTTP API or the Go client: `TestAProgramsImportDoesNotSkipAChangedModelInSilence`. Their import is atomic, so it cannot be refused once its other lines are saved.

**Test.** `TestAnImportDoesNotSkipAChangedModelInSilence` in `cmd/lethe`.
