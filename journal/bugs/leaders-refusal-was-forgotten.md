# A refused put applied when it was repeated under its key

**Found by** a tester of the core, and by the one who checked a record of requests against the promises.

**How it showed.** A put into a thread got `conflict` during a re-key. After the rollback and an erase of its owner, the same request was saved. At floor 5 a guard's `stale_epoch` was forgotten likewise.

**Cause.** Six of this round's checks are the leader's alone, so that no entry applies differently. Each refusal logged only the time. Refused erases already had a way to be remembered, which those fixes did not use.

**Fix.** Each such refusal now logs an impossible put under the request's id, which every store version refuses and remembers. A repeat gets the same code, with a general message.

**Cost.** One more entry for each refusal.

**Tests.** Those in `internal/node/screened_test.go`.
