# One busy owner kept a purge from ending

**How it showed.** One owner saved 4,000 records a second, with lifetimes of up to 200 s. From the start of a pass the store grew by 62 MB a second,
and no receipt reached `purged`.

**Cause.** Each Job of a pass took the logged time anew, rewrote 64 pages that had a lapsed row, and stayed at the owner while there were more.
Each wrote a new head, and no census ran until the pass had ended.

**Fix.** A pass keeps the logged times of its first Job. Censuses run beside it.

A fixed time is not enough. An owner who deletes old rows all over its pages held the pass in the same way, since each fold took the changes
of the lowest 64 pages. A fold now takes them from the top down, and the pass remembers how far down it has come. Going up would
chase the new pages.

**Cost.** A row that lapses during a pass may be copied once more.

**Test.** `TestAScrubEndsBesideABusyOwner`, with both kinds of owner.
