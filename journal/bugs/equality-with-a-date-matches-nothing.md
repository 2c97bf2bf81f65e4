# Equality with a `$date` matched nothing

**Found by** a tester of re-keys, erases and search.

**How it showed.** `$eq` and `$in` with a `$date` matched no time, and `$ne` every one.

**Cause.** Only the bounds read `$date`. Elsewhere it was a literal.

**Fix.** It is refused on arrival, with the two ways that work. To serve it would have leaders of one store version answer differently.

**Cost.** A stored `{"$date": ...}` is now matched by its path, as `due.$date`.

**Test.** `TestEqualityWithADateIsRefusedOnArrival` in `internal/store/shard`.
