# A re-key that renamed a field made every conversation unreadable

**Found by** a tester of the connectors.

**How it showed.** After a rename of owners with `--field text=content`, `get_state` raised `zlib.error`.

**Cause.** The saver's records have fields such as `text`, and the re-key renamed those too.

**Fix.** A re-key keeps the order of fields. So the saver knows a renamed field by its place, which also opens the threads that were hit.

**Other ways.** To refuse such a re-key would bar the runbook's own example, and mend no thread. A new form of record would shut out older savers.

**Cost.** None. While such a re-key is open, the new version's saves are still refused, since they have the old names.

**Test.** `test_a_thread_outlives_a_rename_of_its_fields` in `sdk/python/tests/test_saver_rules.py`.
