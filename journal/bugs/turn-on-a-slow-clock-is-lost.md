# A turn on a server with a slow clock was lost

**Found by** a tester who read the code against its dependencies.

**How it showed.** A process whose clock was 2 s behind served a turn. No later turn had its message.

**Cause.** The latest checkpoint is the one with the highest id, and LangGraph makes ids from the clock.

**Fix.** A run that reads a checkpoint from its future waits until its clock has passed that, and is refused if that would take over 3 s.

**Other ways.** A check against the parent at the save would refuse after the nodes had run, and miss a fork.

**Cost.** That wait.

**Test.** `test_a_turn_on_a_slow_clock_is_not_lost` in `sdk/python/tests/test_saver_rules.py`.
