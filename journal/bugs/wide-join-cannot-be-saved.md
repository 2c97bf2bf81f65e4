# A graph with a wide join could not be saved

**Found by** a tester of the connectors.

**How it showed.** With 160 nodes in one join, every run raised `TooLargeError`.

**Cause.** A channel's name was a label of its values' namespace, and a join's name holds those of all its nodes.

**Fix.** The value of a channel with such a name lies in the head.

**Cost.** Each head repeats that value while the join waits.

**Test.** `test_a_wide_join_is_saved` in `sdk/python/tests/test_saver_rules.py`.
