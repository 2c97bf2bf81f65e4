# A proxy's 404 made a restore take an older backup

**How it showed.** One plain `404 page not found`, in answer to the read of the newest manifest, and the restore took the backup before it and exited with 0.

**Cause.** minio-go makes up the code `NoSuchKey` for any 404 without an XML body. It also takes a proxy's page with status 200 for an empty listing, and for a
finished write or delete.

**Fix.** A transport under the client fails any 404 that is not an S3 error document, any listing that is not one, and any object or write without an ETag.
That was not enough: a page that a proxy serves from a file has an ETag, and passed for a damaged object, which a restore passes over like a missing one. So an HTML body fails too.

**Cost.** Each answer is read whole before the client sees it, which is one more copy of a chunk.

**Test.** `TestOnlyTheStoreIsBelieved` in `internal/io/bucket`.
