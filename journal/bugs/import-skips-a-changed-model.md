# An import skipped a line that changed only the model

**Found by** a tester of re-keys, erases and search.

**How it showed.** A line with another `embedding_model` was "there already", and the memory kept its old one.

**Cause.** A shard compares only the floats, and does so while it applies the entry.

**Fix.** `lethe import` reads back each unchanged line that names a model, and refuses it if the memory has another. To save the edit would change an entry's effect, which needs a new store floor.

**Cost.** A repeated import reads those memories once more. A key that may not read, and a caller of the HTTP API or of the Go client, still get `unchanged`.

**Test.** `TestAnImportDoesNotSkipAChangedModelInSilence` in `cmd/lethe`.
