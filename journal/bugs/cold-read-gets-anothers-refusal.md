# A cold read got another call's refusal

**Found by** a tester of the others' leads. On a slow disk, a get with 30 s got `overloaded` after 0.1 s.

**Cause.** One owner's reads share a lane, and all got the refusal of the first, which had 0.3 s.

**Fix.** If the first is refused, each of the others asks for a lane itself.

**Test.** `test_a_read_from_a_slow_disk_gets_no_other_reads_refusal`
