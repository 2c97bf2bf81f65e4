# A large search by query is refused beside a steady writer

**How it shows.** Python's LangGraph store got `unavailable` in 30 of 30 searches of 2,500 hits beside 50 changes a second, and in 5 of 5 of 20,000 hits beside two.
TypeScript's store and the gateway's route follow the same rule.

**Cause.** A search's pages have only offsets, so they count only once [two readings in a row agree](../paging-and-renewal.md). One write in each reading prevents that, even if it moves no item.

**Open.** One ranking from the node for all pages would end it, and needs a new call on the wire.

We looked for one rule that also serves a slow search and a [long listing of namespaces](long-listing-of-namespaces-lapses.md). None was built:

| Rule | Why not |
|---|---|
| Let pages overlap, and join them at an item with the same revision and score | It is sound for cosines alone. With two words, a write can change the weight of one, and lift an unchanged item past an overlap whose items have only the other. That item is missed. |
| Compare two readings by names, not revisions | It would pass the test. But a new item, or another length, changes every text score, so a real writer is refused as before. |
| Confirm by the owner's counts of erases, as a listing of namespaces does | It is quick, but any erase spoils it, and it does nothing for a ranking. |
| One reply from the node for any limit | That reply must itself arrive within 750 ms. The pages would stay for store floor 5, so it deletes nothing. |

**Test.** `test_a_large_search_by_query_is_served_beside_a_steady_writer`, which rewrites the best item before each page.
