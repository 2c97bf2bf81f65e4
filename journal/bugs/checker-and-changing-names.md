# The checker raised false alarms about names, and let reads go back to earlier ones

**How it showed.** Seeds 7009918 and 7032354 failed for an erase's `conflict`, and 7200733 for a later page's `name_retired`. The store was right each time.
And a read during a change of names could fit any era that it overlapped, even one before that of an earlier read.

**Cause.** The checker tried for reuse only each earlier pattern's own key, and not the key that the later re-key gives out. It judged a page by its own moment, though a walk ends
if its name was retired since the page before. Nothing compared two reads' eras.

**Fix.** It tries that key too, looks back to the page before, and holds an owner's reads to names that move forward. A read that it hears again counts its hard cases once.

**Cost.** A read that overlaps several eras is heard once more in each.

**Tests.** The last three in `internal/verify/check/names_test.go`. With this checker on the store of `0a752e6`, all three seeds pass. Later commits run them differently.
