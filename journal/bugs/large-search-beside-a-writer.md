# A large search by query is refused beside a steady writer

**How it shows.** Python's LangGraph store got `unavailable` in 30 of 30 searches of 2,500 hits beside 50 changes a second, and in 5 of 5 of 20,000 hits beside two.
TypeScript's store and the gateway's route follow the same rule.

**Cause.** A search's pages have only offsets, so they count only once [two readings in a row agree](../paging-and-renewal.md). One write in each reading prevents that, even if it moves no item.

**Open.** One ranking from the node for all pages would end it, and needs a new call on the wire.

**Test.** `test_a_large_search_by_query_is_served_beside_a_steady_writer`, which rewrites the best item before each page.
