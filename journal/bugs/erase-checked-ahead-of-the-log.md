# An erase destroyed a put that was acknowledged beside it

**How it showed.** At store floor 2, after `chat/facts` went to `facts`, a put to `facts` and an erase of `chat` were sent together. Both were acknowledged, and for half of
200 owners the put was gone. A repeat of an erase that had applied could get "nothing was erased".

**Cause.** The leader checked the erase against its applied state, and then logged it behind entries that had yet to apply. It did not look for the request's id.

**Fix.** The erase waits until the owner's puts, and any entry that can change names, have applied. The owner's other writes wait until it is logged. Orders never wait:
a proof that one overtakes is made again. The proof runs in a lane, 512 rows at a time, counts the puts of its own batch, and is skipped for a remembered id.

**Cost.** After a re-key, an erase that follows a put of its owner waits for that put's commit, and so do the owner's writes behind it. They also wait for the search of rows.
A new leader logs no erase before it has applied its predecessor's entries.
After two re-keys, eight HTTP callers each put and erased new keys of Pareto-distributed owners, for 5 s on a busy machine. In three alternating runs an erase's median
was 14.6, 12.0 and 15.2 ms on version 3, and 14.4, 11.8 and 15.9 ms with the fix; its 99th percentile 46, 31 and 42 ms against 45, 29 and 51 ms. The noise hides any cost.

At store floor 3 the log itself still refuses an erase of an empty namespace that a rollback has left, if it would have to search over 1,024 rows. At the other floors it leaves that to the proof.

**Not taken.** Waiting for all entries in flight would cost every erase a commit, and could starve it during a rollback, whose every batch may be the last.

**Tests.** `internal/node/hold_test.go`, `shard.TestAProofSearchesAnOwnerOfAnySizeInSlices`.
