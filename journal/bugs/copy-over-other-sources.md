# Open: a run saves its copy over an item that has been given other sources

**How it showed.** A tester of the clients found it in both SDKs. A run read an item that was derived from one turn. Another client derived it anew from a second turn, and the first was erased. The run's put of its old copy was saved.

**Cause.** A put keeps the sources that the item has now, and the run checks only that it still has some.

**No fix has been tried.** A search does not show ancestors, so the run cannot compare them. To refuse every put of a derived item that another has changed would be sound, and is the next thing to try.
It would fail runs that edit one item side by side, which save today.

**Test.** `test_a_copy_goes_with_its_source_though_the_item_was_given_other_sources` is expected to fail.
