# One throttled request refused a restore

**How it showed.** A tester who read public bug reports had a stand-in for S3 answer one read with 400 `KMS.ThrottlingException`. The restore was refused, and so was a new target.

**Cause.** The library and Lethe each had a list of errors that pass, and both lacked this one. Conditional writes went by the shorter list.

**Fix.** There is one table, in the transport (`bucket/s3_errors.go`). It gives such an answer the status 503, which the library, the conditional writes and the tasks all repeat.
An expired token stays out, since credentials are renewed long before. The codes were not tried against Amazon.

**Test.** `TestAPassingErrorIsTriedAgainAtEachKindOfRequest`.
