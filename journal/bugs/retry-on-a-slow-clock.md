# A retry on a slow clock lost a subgraph's turn

**Found by** a tester of the clients.

**How it showed.** A subgraph with a memory of its own failed on one server. Another, 2 s behind, retried with success, and the next turn's subgraph lacked that turn.

**Cause.** The run waited only past the root's checkpoint. The replayed subgraph's new ids sorted below those of the failed try.

**Fix.** A run first waits past the highest id among the heads of all namespaces.

**Cost.** One more request for each turn. On a busy machine it took 0.55 ms after 10 turns with a subgraph each, and 9.7 ms after 1,000 more. A wait only in a replay would be free, but prunes and replays also compare the root's ids with a subgraph's.

**Tests.** `test_a_retry_on_a_slow_clock_keeps_a_subgraphs_turn`.
