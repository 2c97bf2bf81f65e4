# An import skipped a line that changed only the model

**Found by** a tester of re-keys, erases and search.

**How it showed.** A line with another `embedding_model` was "there already", and the memory kept its old one.

**Cause.** A shard compares only the floats, and does so while it applies the entry.

**Fix.** The leader screens an import that names models, and refuses it with `conflict` if a line would change only the model of a live record. To save the edit would change an entry's effect. The line of an earlier or later put is judged as before, and so is a touch of a copy that has lost its model below store floor 7.

**What failed first.** `lethe import` read back each unchanged line. That took 1.7 to 2.4 times as long, needed the role `read`, and did nothing for programs. It is gone.

**Cost.** The leader looks up each line that names a model once more. It sees only what has applied, so of two imports that race with different models, the second can still be called `unchanged`; its repeat is refused. `test_of_two_racing_imports_with_other_models_one_is_refused` is expected to fail.

**Tests.** `TestAnImportDoesNotSkipAChangedModelInSilence` and `TestAProgramsImportDoesNotSkipAChangedModelInSilence` in `cmd/lethe`.
