# The saver gave a part of a state

**Found by** a tester of the connectors, a tester who followed the others' leads, and one who tried the known limits.

**How it showed.** Beside a delete, `get_state` gave an empty `DeltaChannel`, no interrupt, or an empty subgraph. After an erase of one write, a `DeltaChannel` lacked that message with no error.

**Cause.** No head names its writes or its subgraphs, so those that had gone passed for none. A read looked at its head again only if its validity had lapsed, but an erase applies before that.

**Fix.** A read of several requests looks at its head last. `get_state(subgraphs=True)` looks at the root's after each subgraph. A head names the writes of its parent that a `DeltaChannel` is rebuilt from.

**Older threads.** Heads that an older saver stored name no writes. There a `DeltaChannel` that has a new version and no write shows the loss. A first form of this rule refused sound threads whose channel had been an `UntrackedValue` or an `EphemeralValue`. So only the channels count that the checkpoint itself names as `DeltaChannel`s. 58 random histories of the released saver, with forks, updates and interrupts, all open.
Of a tester's 480 richer ones, one did not. An `update_state` as a node that has finished in an interrupted step gets that task's id, so LangGraph's savers drop it as a repeat, though the version moves. A repeat's record now counts as a write: `test_its_update_as_a_finished_task_is_no_lost_write`.

**Cost.** One more request for each read, but for that of a latest checkpoint which this process has saved.

**What no read can tell.** In those, the erase of one of two parallel writes goes unnoticed. What is left is what a task that wrote nothing can leave, and the erase's evidence is a hash of a random key. So from store floor 7 [that erase is refused](../packages-in-the-fleet.md): `test_its_delta_channel_cannot_lose_one_of_two_parallel_writes`.

**Test.** `test_a_read_beside_a_delete_gives_no_part`, `test_a_state_comes_with_its_subgraph_or_not_at_all` and `test_a_delta_channel_that_has_lost_a_write_says_so` in `sdk/python/tests/test_saver_rules.py`, and `test_its_delta_channel_that_has_lost_a_write_says_so`.
