# A run saved its copy over an item that had been given other sources

**How it showed.** A tester of the clients found it in both SDKs. A run read an item that was derived from one turn. Another client derived it anew from a second turn, and the first was erased. The run's put of its old copy was saved.

**Cause.** A put kept the sources that the item had by then, and the run checked only that it still had some.

**Fix.** A run [remembers the sources that it read](copy-loses-the-sources-that-were-read.md), and its put keeps them. That page has the cost, and the options that lost.

**Test.** `test_a_copy_goes_with_its_source_though_the_item_was_given_other_sources`.
