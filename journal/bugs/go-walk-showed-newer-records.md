# Go's `All` yielded records that were newer than its first page

**How it showed.** A slow loop over `All` got a record that had been created after the walk began.

**Cause.** A first page has no cursor. If it lapsed half way, it was read again from the head of the list, which began a new walk.

**Fix.** The first page holds one record, as in Python and TypeScript. It costs one more round trip for each walk.

**Test.** `TestWalksAndRenewals/All_yields_nothing_that_is_newer_than_its_first_page`.
