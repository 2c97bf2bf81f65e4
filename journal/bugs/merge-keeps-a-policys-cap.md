# A merge of LangMem kept a policy's cap as its lifetime

**Found by** a tester who followed the others' leads.

**How it showed.** LangMem merged into a derived item under a policy, which was deleted in time. Other items lived on, and the merge expired.

**Cause.** The store saves such a merge anew beside the deletes, and took its lifetime from `expires_at`, which shows the cap.

**Fix.** It takes the item's own deadline from `for_export`, which the same get already returned.

**Test.** `test_a_merge_of_langmem_outlives_a_deleted_policy`.
