# Below store floor 3, a walk and an export left out live memories

**How it showed.** With 1,000 memories that were overwritten all the time, an export into a slow pipe lacked 3 to 13 and exited with 0.

**Cause.** Below floor 3 a cursor is only the next revision, and a write moves a record above it. The export fell back on such a walk when
writers outran it.

**Fix.** The cursor also holds the owner's last revision, and a time by which every record still to come had been created. A page that finds
such a record among the writes since the page before gets `needs_floor`. The export begins its descent again, and fails in place of its fallback.

**What does not work.** Showing the rewritten records last needs their first revisions, which these rows lack. The time alone refuses a
loop that updates each page, and so every walk that a gateway renews by touches, since one batch gives all its records one time. So the
cursor lists the latest page's records too.

**Cost.** A walk beside writers may fail where it missed nothing. A cursor grows by up to 5 bytes for each record of its page, and an older leader refuses it.

An older node cannot read the longer cursor, so a walk fails if leadership passes to one. An export then starts again, as it does after a rewrite
(`TestAnExportStartsAgainWhenAnOlderNodeRefusesItsCursor`). The checker at first excused every refused page; it now asks for a rewrite between the two.

**Tests.** `TestBelowVersion3AWalkIsCompleteOrFails`, `TestBelowTheFloorAnExportFailsBesideFasterWriters`.
