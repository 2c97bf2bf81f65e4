# Open: a large search is refused if its confirmation is slow

**Found by** the developers of store version 5, who listed it.

**How it shows.** A LangGraph search with a `limit` over 1,000 gets `unavailable`.

**Cause.** Its first pages have lapsed by its end, so [one more read confirms them](../../docs/guide/paging.md#many-pages-at-once). That reply lapses too if it takes over 750 ms.

**Not fixed.** To hand on the pages without it could show a memory whose erase has been acknowledged.

**Tried.** The Python store made a short list before and after the slow read. If both had the same epoch and era, the pages took the second one's validity. That served the slow search.
But a shortened lifetime moves neither. When a touch ended an item while the slow reply was on its way, the search returned it, though a get found nothing. So it was not kept.
The node would have to say that nothing has ended since the slow read, which takes a new kind of request.

**Test.** `test_a_slow_search_is_served_without_a_quick_confirmation` is expected to fail.
