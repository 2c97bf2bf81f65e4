# A re-key of owners opened closed names

**Found by** a reader of the manual, where it stood as a limit.

**How it showed.** After a re-key from `old:{id}` to `new:{id}`, a late put for the erased `new:bo` was saved among the memories of `old:bo`. One for the erased `new:cy` was saved too, though there was no `old:cy`.

**Cause.** A closing lies at its owner's place and holds no name. The re-key gives the name another place, mostly in another shard.

| Option | Outcome |
|---|---|
| The check counts a closed name as a collision | It cannot find `new:cy`, and needs another shard for each owner anyway. |
| A closing keeps a hash of its name's prefix | Earlier closings have none, and the operator could not list what to reopen. |
| Every write asks the name's former places | Each would cost a read, for good. |
| The first write by a given name asks them | Chosen. |

**Fix.** The shard answers that write with `past_needed`. The session asks the places to which no name leads any more, whose closings are final, and sends the write again with their word.
If none is closed, the owner's state notes the rename. Otherwise the write gets `owner_closed`, which the log remembers as any refusal. A reopening notes the rename too, and backups and their notes carry that.

**Cost.** An owner's first write by a given name takes two more round trips and one more entry, and fails while the other shard is down. That includes owners who are new since the re-key.

**Still open** for a re-key that began below store floor 8, whose owners may have been writing under such names ever since. No leader can refuse it there, since none can tell which names are closed.

**Tests.** `TestARekeyOpensNoClosedName`, `TestARestoreHasTheClosedNamesAsTheyAreNow`, the simulator's closed names, and `test_a_rekey_opens_no_closed_name`.
That one used to demand a refusal of the re-key, and now demands one of every late put. `test_at_floor_7_a_rekey_opens_no_closed_name` is expected to fail.
