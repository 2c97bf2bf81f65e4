# Open: a large search is refused if its confirmation is slow

**Found by** the developers of store version 5, who listed it.

**How it shows.** A LangGraph search with a `limit` over 1,000 gets `unavailable`.

**Cause.** Its first pages have lapsed by its end, so [one more read confirms them](../../docs/paging.md#many-pages-at-once). That reply lapses too if it takes over 750 ms.

**Not fixed.** To hand on the pages without it could show a memory whose erase has been acknowledged.

**Test.** `test_a_slow_search_is_served_without_a_quick_confirmation` is expected to fail.
