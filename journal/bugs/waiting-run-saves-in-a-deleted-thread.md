# A run that had yet to read its thread saved in it after a delete

**Found by** a tester of the connectors.

**How it showed.** A run waited in a batch, or in a chain's first step. Its thread was deleted, and the run then saved its turn there.

**Cause.** A delete counts from the run's first read. A read tells how long ago the owner was erased, but not a namespace.

**Fix.** A process remembers its latest 1,024 deletes of threads, and a run that began before one counts from the epoch before it.

**Open.** A delete by another process. Receipts have the time of each epoch, but are sealed, so a client cannot ask for one. A record that the delete leaves behind would outlast it, and miss an operator's erase.
The whole fix is a reply that tells the age of a namespace's last erase, which needs a new store version.

**Test.** `test_a_run_that_has_yet_to_read_its_thread_saves_nothing_after_a_delete` in `sdk/python/tests/test_saver_rules.py`. The one for another process is expected to fail.
