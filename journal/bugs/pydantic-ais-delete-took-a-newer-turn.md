# The example for Pydantic AI deleted a newer turn

**Seen.** A tester of the clients saved a turn while a delete at an earlier revision was on its way. Both passed, and the turn was gone.

**Cause.** `delete_record` checked the revision and cleared the thread in two requests. The erase of a namespace takes no condition.

**Fix.** It first replaces the record at that revision with a tombstone, which refuses every save. That put also gives the thread 60 s to live, in case the erase fails.

**Cost.** A delete takes a put, so it fails on a full disk.

**Test.** `test_pydantic_ais_delete_takes_no_newer_turn`.
