# A restore took a plain target in place of an encrypted one

**How it showed.** A tester of the listed issues put another cluster's plain target where the encrypted one had been. New nodes with TLS and `--backup-key`
restored it, took its admin key, and wrote their later backups in plain text. The manual had said that a new cluster cannot know.

**Cause.** A restore went by the target's lineage alone, though its nodes had been given a key.

**Fix.** Whoever has a key trusts no plain target (`backup.Unlock`). That holds for restores, rehearsals, `list` and `verify`, and comes before the claim, so a refusal writes nothing.

**Not chosen.** A `--plain` for `restore` would have to be logged, which needs a new store version.

**Cost.** A plain target is restored into nodes without a key.

**Test.** `TestNodesWithABackupKeyRestoreNoPlainTarget`.
