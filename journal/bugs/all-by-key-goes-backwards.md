# `all` by key went backwards

**Who found it.** A tester who held a record of requests against the promises.

**How it showed.** A slow loop got `10 20 30 40 25 30 50 60`, when 25 was put and 30 was saved anew behind it.

**Cause.** A page that has lapsed is read again from its first cursor, and only what had been yielded was dropped. A cursor by key hides no new records.

**Fix.** In an order by key, all three clients drop whatever is not beyond the last name that they yielded. That costs nothing.

**Tests.** `TestAllByKeyNeverGoesBackwards` in `client`, and its twins in both packages' tests of paging.
