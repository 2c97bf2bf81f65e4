# With few clocks, a reply outlasted the 2 s after a deadline

**How it showed.** Two nodes started while the third was down, with clocks at +0.5 s and +1.69 s. A reply was later valid until 2.33 s after the deadline.
And with three of four peers silent for ten minutes at 0.1% of drift, the agreed present was 1.10 s behind. The simulator had been taught to avoid the first.

**Cause.** The median is sound only among three fresh samples. Of two it took the mean, and old samples drift with the elapsed clock. Two more ways
had the same root: the last agreement, which breaks the tie of two clocks, could drift all the way to the wild one, and after a long pause a read used it as it was.

**Fix.** No one time can serve for both stamping and reading: two means may be 2.2 s apart. So a node keeps two. It stamps by one that is surely not ahead of
every sound clock, and ends a reply at most 750 ms after its first deadline by one that is surely not behind them all. Samples older than 10 s, and the last
agreement, count with their drift. With three fresh samples both times are the median. An agreement that has not been renewed for 10 s is none.

| Considered | Why not |
|---|---|
| End every validity 250 ms after the reply's first deadline | It does not cover a mean at both ends, and on a slow link a list with records that keep expiring would never be valid. |
| Forget a silent peer's sample within a minute | With one node down, one wild clock would then stop the others after a minute, not after ten. |
| Hide by the later time | It would be logged, and the next write would count its lifetime from there. |
| Serve only if two clocks are close | Two sound clocks may be 1 s apart. |

**Cost.** The earlier of two clocks may be the wild one, so [a write waits](early-expiry-with-few-clocks.md) for as long as they are apart.
While two clocks are over 750 ms apart, a read of a record in its last moments is repeated until that has expired.
The first form of this fix had [three faults of its own](unsure-of-the-present.md).

**Tests.** `TestTwoClocksKeepTheTwoSeconds`, `TestDriftCarriesNoPresentAway`, `TestAnAgreementDoesNotOutlastALongPause`.
