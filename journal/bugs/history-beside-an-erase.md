# A history beside an erase was cut short

**Found by** a tester of the clients.

**How it showed.** `get_state_history` gave 3 to 74 of 120 states, with the erased messages, after the erase's receipt.

**Cause.** A listing skips what has gone, and each checkpoint is valid only as it is yielded. LangGraph collects them all before it yields one.

**Fix.** For a graph's history the saver collects them itself, looks at their heads once more, and starts over if any has been erased. Its own `list` stays lazy, so a loop that deletes as it lists goes on working.

**Cost.** One more request for each 1,000 checkpoints of a history.

**Tests.** `test_a_history_beside_a_delete_gives_no_part`.
