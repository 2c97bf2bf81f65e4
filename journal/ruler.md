# Giving the peers their best

**Problem.** A ratio is only as honest as the peer's set-up, and the first ones were poor. Figures are turns per
CPU-second with read p99 within 10 ms, from single short runs on an idle machine, so only large gaps mean much.

| Valkey's writes | Result |
|---|---|
| Writes and `WAITAOF` in one pipeline | Puts took a second. It seems that a replica answers before its sync, and then not until its next heartbeat. |
| `WAITAOF` after the writes return, from 1, 3 or 8 connections | 2,490, 2,380, 1,090: the primary serves no reads while it syncs |
| One batch every 2, 4, 8 or 16 ms | 1,570, 2,500, **3,160**, 3,170 |
| 8 ms, and two connections for reads | 2,980 |

One primary uses one of the six cores, which would have flattered Lethe's rate. Three primaries reach three times
the rate within 10 ms, so they are measured too. PostgreSQL's pool sizes made no difference (510 against 530).

**What the cases found.** None of these showed in the standard turn.

- Search ran at a quarter of pgvector's speed: a seek and a copy for each embedding took 51%, and scalar sums 19%.
  One scan and AVX2 made it three to five times as fast. The sums stay in float64, in one fixed order, so that every
  machine gives the same score. Both systems now read each whole vector; twice pgvector probably needs small sketches.
- One owner with 10,000 rows just expired stalled every other owner for 4 s. It is better, and still a miss.
- Three times the peak rate got 0.4% of calls answered, until the client bounded its calls under way.
