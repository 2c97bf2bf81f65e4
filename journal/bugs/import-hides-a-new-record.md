# An import let a stale copy of a derived record back in

**How it showed.** A derived record went with its source, and an import saved a new one under its name. A put with the `if_sources_epoch` of a
read from before the erase then applied, and brought the erased text back.

**Cause.** [The check](derived-record-revived.md) knows a new record by its `created_at`, and an imported one has that of its line.

**Fix.** A record that has been written since the epoch, under a name that has had an import, counts as no older than the owner's last import.
An import's evidence has no time of its own. The rule is store version 4's, and the leader's trial below it.

**Cost.** The put is also refused if that record was only overwritten, while the owner had both an import and an erase that took a derived record.

**Test.** `TestAChangeIsRefusedOnceItsRecordWentWithASourceAndWasImportedAnew`.
