# One owner's compaction does not fit in the reserve

**Found by** a developer, from a known limit of the slices.

**How it shows.** One owner has 500 values of 1 MB on a node with 8 GB of memory, and another program fills the disk. The node stops, starts on its reserve, takes 25 erases, and stops again as it writes a table.
With the default memory or 256 MB, and under 400 such values, it stayed up in four runs.

**Cause,** by the code. On a tight disk, tables end at sixteen fixed places among the owners, so that a compaction fits in the reserve. All of one owner's values lie between two of those.

**Fix.** They also end where any table of 4 MiB begins. The case stopped the node in one run before, and in none of three after.

**Cost.** On a tight disk there are more tables, and each new one takes a look through the list of all.

**Test.** `test_a_node_that_one_owner_has_filled_stays_up_on_its_reserve`.
