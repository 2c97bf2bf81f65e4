# A list whose filter was slow on its own page was never served

**Since then.** Store version 5 fixed the rest, and floor 4 is no longer served. A scan says under which names it ran: `TestAScanTellsItsLayoutOnceFieldsWereReKeyed`.

**How it showed.** A tester of tenants listed 15 values of 30,000 fields with 41 conditions, on an idle cluster. The scan took 4 s, and the call got `unavailable` after 63 s. Version 3 does the same.

**Cause.** The fetch that follows a slow scan ran the filter again, so each of its replies had lapsed.

**Fix.** The fetch leaves the filter out, since a revision that has matched still does. A logged batch's rehearsal keeps it, as older replicas do.

**Left at first.** A re-key of fields changes a value under the same revision. So a shard that has had one still filters again. To narrow that, the fetch must say under which names its scan ran, and a ranking has no room for them.
Going by the record's aliases was dropped: they leave out a name that a later re-key has claimed.

**Tests.** Those of `internal/store/shard/fetch_test.go`, of which `TestTheFetchAfterAScanDoesNotFilterAgainThoughFieldsWereOnceReKeyed` showed the rest.
