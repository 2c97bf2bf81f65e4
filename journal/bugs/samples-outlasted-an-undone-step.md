# Old samples set the time after the clocks were set right

**How it showed.** Seed 901320: puts got deadlines that were 1.43 s late, with all three clocks sound.

**Cause.** All nodes had started 4.5 hours ahead, and rightly served nothing. One clock then went to 1.43 s ahead, and at last all were set right together.
Node 2 saw its own clock first, at 0.5 s ahead. Its peers' samples were 98 ms old: 1.43 s and 4.5 hours ahead. Two of the three lay within 1.2 s, so it took the median, which was a wild one.
The vote allows for one wild clock, but these samples were from a time when there were more. The undoing of a step in a running cluster had the same fault.

**Fix.** When a clock leaves an agreement that was refused, the node forgets all earlier samples, and any reply that is still on its way. That can put off its present by one heartbeat, at a time when it has none.

**Options left out.** To take the earlier of the two that agree is wrong when the wild clock is behind. To forget the samples at every jump of a clock would let one wild clock take away a sound node's present.

**Test.** `TestNoSampleOutlastsTheUndoingOfAStep`.
