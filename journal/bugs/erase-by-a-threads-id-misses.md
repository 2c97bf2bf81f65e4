# An erase by a conversation's id got a receipt and took nothing

**Found by** a tester of the connectors.

**How it showed.** `lethe erase -o ana -n checkpoints/ana/trip --all` succeeded, and the thread stayed.

**Cause.** The saver keeps the id as one label, `{owner}/trip`, which no page said.

**Fix.** The leader refuses an erase that covers nothing and spells the id of a stored thread, as it does for `memories/ana`. The docs give the labels.

**Cost.** Such an erase searches the owner's rows before it is logged.

[Policies and re-keys](misspelled-rekey-or-policy-covers-nothing.md) had the same fault.

**Test.** `test_an_erase_that_spells_a_thread_otherwise_is_refused` in `sdk/python/tests/test_saver_rules.py`.
