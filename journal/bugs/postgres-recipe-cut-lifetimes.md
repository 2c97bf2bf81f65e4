# The recipe for PostgreSQL cut each lifetime to what was left of it

**How it showed.** An item of 30 days with one hour left got one hour at each read after the move.

**Cause.** The SQL left out `ttl_minutes`, so the lifetime was taken from the import to the deadline.

**Fix.** Each line has the item's times, its lifetime and its last renewal. Without the last, a policy would count from the write.

**Cost.** The lines are now copies, so they need store floor 3, and an erase here since an item's write keeps it out.

**Test.** `test_postgres_rows_keep_the_lifetime_that_a_read_gives`.
