# A confined key could still end other tenants' searches, and below floor 3 stall their puts

**How it showed.** A tester of tenants found three ways round the first fix for costly reads, on real processes.

| The key's load | Cause | Fix |
|---|---|---|
| Searches of 7 MB of text that is slow to fold kept every ordinary lane. | A read was first reviewed after 8 MiB. Large embeddings, which count as one key each, could do the same. | It is reviewed from 256 KiB on, and is huge by time alone after 200 ms. |
| One abandoned list for each of 12 owners kept the lanes of huge reads for 44 s. | Turns went by owner, and one overdue owner had everyone refused. | Keys take turns, and then their owners. A key is refused for its own wait, or if two keys are overdue. |
| At floor 2, 32 batches with a filter made other tenants' puts fail. | Each trial could examine 64 MiB on the loop, which took 1 s, and cost the key nothing. | A trial may examine 16 MiB. The key's batches with a filter then get `overloaded` for up to 2 s, in proportion. |

**Tried.** A bound of 4 MiB alone: 32 trials of 60 ms still ran back to back, and 4 of 192 puts got `outcome_unknown`. It also refused twenty scans of 1,000 ordinary records, which `TestNoScanHoldsUpTheLog` wants served.

**Cost.** At floor 2, a batch with writes, over a dozen reads and a filter that examines 16 to 64 MiB now gets `too_large`. One key's such batches may examine 8 MiB a second on each node.
On a busy machine a middling read may start again in the lanes of huge ones. A read still waits for a turn that is under way: in one run of each script, up to 3.6 s and 7.0 s, and none was refused.

**Found again,** by a tester of that fix: one value took a second to fold, and a read was reviewed only between values. So 6 of the other key's 26 searches were still refused. Eight times the patience did not end that (7 of 35).
Such text is now converted in pieces of 16 KiB, and the read's pace hears of each. None of 35 was refused, in one run; the slowest took 3.1 s.
It counts fivefold, also toward a trial's 16 MiB at floor 2. A run of nothing but marks is not parted. The tests are `TestASearchAsksItsPaceWithinAValueThatIsSlowToFold` in `internal/store/shard`, and `internal/store/search/pieces_test.go`.

**Tests.** `TestAReadOfFewButCostlyBytesLeavesItsLane` and `TestAKeysManyOwnersTakeOneTurnAndAreRefusedAlone` in `internal/node/read`, and
`TestBelowTheFloorATrialExaminesFewMegabytes` and `TestBelowTheFloorAKeyRestsAfterACostlyTrial` in `internal/node`.

A tester of the pieces found that a search missed Hangul compatibility jamo on the edge of one. An edge is now also judged by the decomposition (`TestPiecesGiveWhatTheWholeDoes`).
