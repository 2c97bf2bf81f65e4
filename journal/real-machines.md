# Store version 7 on real machines

## The questions

One machine of 32 cores can offer a third of the peak, and its nodes share one disk, one kernel and no network. Each run's question was written here before it began.

| Run | Question | Cluster |
|---|---|---|
| A | Where does the time go in the brief's stand-in, at 300 nodes? What breaks as the rate rises toward 900,000 calls a second, and when a zone is lost at the peak? | 30 machines of 8 cores for the nodes, and 24 of 8 for the load |
| B | With ten times more data than memory, does read p99 hold through a purge, digests, a backup and a re-key, when each node has a disk of its own? | 3 nodes of 4 cores, and 2 load machines of 4 |
