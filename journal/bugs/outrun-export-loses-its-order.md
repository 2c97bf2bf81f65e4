# An export that writers outran lost its order

**How it showed.** It was a lead from reading the code, which a test then confirmed. After four descents an export took the rest in pages of a plain walk, newest page first. An import then listed those memories in the wrong order.

**Fix.** That walk keeps only names and revisions. They are sorted, and got again by name as they are written.

**Cost.** Those memories are read twice, and their names are held in memory. One that is rewritten once more after the walk has its new value in its earlier place.

**Test.** `transfer.TestAnExportThatWritersOutrunIsStillOldestFirst`.

**Found by.** A tester of the clients, by reading.
