# A copy's failed first start locked out the original

**Found by.** A reviewer of the journal.

**How it showed.** The copy lacked its manifest and did not open. The original then stopped with "the store lacks writes".

**Cause.** A copy marks its original before it opens.

**Fix.** If the store does not open, the copy records its former home again, and then removes its mark. To mark later would leave a moment in which the copy has changed and neither is marked.

**Test.** `test_a_lone_node_serves_again_if_its_copy_never_started`.
