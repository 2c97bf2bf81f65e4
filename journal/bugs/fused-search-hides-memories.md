# A fused search left out memories of an earlier model

**Found by** a tester of the listed bugs.

**How it showed.** The gateway's model changed its size. A search for "pet" then gave the van and not the kitten, with no sign.

**Cause.** A search with a query ranked a memory of another size by its text alone, and was refused only if it found nothing.

**Fix.** It is refused whenever it selects one, like a search by embedding alone.

**Cost.** After a change of model, an owner's searches are refused until the earlier memories are saved anew, or left out by namespace or filter. Two models of one size still cannot be told apart.

**Test.** `test_a_fused_search_leaves_out_no_memory_of_an_earlier_model_in_silence`.
