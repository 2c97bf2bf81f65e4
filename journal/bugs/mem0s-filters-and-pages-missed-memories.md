# mem0's filters and pages missed memories

**Seen.** A tester of the adapters filtered by a tag in a list and found nothing, while `NOT` let it through. A `top_k` of 1,200 gave 1,000.

**Cause.** Equality compared the whole list, and a search was cut to one page. mem0 also drops memories past their `expiration_date` only after it has read a page.

**Fix.** Equality is sent as `$in`, and `ne` as `$nin` of a field that exists. A bound is refused if the field has a list in one of the user's memories. A search reads its pages in one batch, and both lists and searches read on past expired memories.
`ne` and `nin` are refused if a list has the value: the default store then matches by the list's other items, which no filter here can. `NOT` around `in` asks what was most likely meant.

**`"*"` stays.** It needs the field, where the default store drops the condition. mem0 documents it as any value, and leaves it to the store. Its pgvector store asks that the field exists, and its Qdrant store says in a comment that it drops the test for want of one. To drop it here would widen what released programs get.

**Cost.** One more list for each field with a bound, `ne` or `nin`. A filter on metadata now needs store floor 7. At first one on `run_id` did too, which a test at floor 6 showed.

**Test.** `test_filters_look_into_lists_or_are_refused`, `test_a_search_goes_beyond_one_page`, `test_expired_memories_crowd_out_no_other`, and random calls beside the default store.
