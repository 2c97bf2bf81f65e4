# An erase of `memories/ana/turns` missed what was derived from expired turns

**How it showed.** The turns were stored under `memories/{owner}/turns`, and had expired. The erase got a receipt, and the facts derived from them lived on.

**Cause.** The log refuses that spelling only while a record lives under `memories/{owner}`.

**Fix.** The leader's proof of the erase also looks for a live record that is derived from the stored spelling, and then refuses in the same words.

**Cost.** An erase whose namespace has its owner's name as a label makes a trip off the loop.

**Test.** `shard.TestAnEraseThatSpellsOutTheOwnerLabelMissesNothingDerived`.
