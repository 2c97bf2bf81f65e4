# Long after a rename of owners, keyed writes needed a second shard

**Since then.** Store version 5 fixed it: the map dates the last rename of owners. The test passes.

**Found by** a tester of the core, on real processes.

**How it showed.** Owners had been renamed, and two nodes of five were down. Of 39 owners whose shards had a majority, 14 got `unavailable` for puts and erases with an idempotency key.
The Python and TypeScript clients put one on every write. No answer was wrong.

**Cause.** Such a write first asks the shard of the name's former place, for 30 minutes after its session heard of the rename (`session/inquiry.go`).
A new session hears of every rename with its first map, however old.

**A lead.** Have the map say when a rename ended. That changes what the control group stores. Just after a rename the question is needed, so a new session cannot simply skip it.

**Test.** `TestAnOldRenameTiesNoWriteToAnotherShard` showed it.
