# A long listing of namespaces always lapsed

**Who found it.** It was a known issue.

**How it showed.** LangGraph's listing of over 1,000 namespaces got `unavailable` if its pages together took over 750 ms.

**Cause.** All pages must be valid at one moment, and nothing could confirm the first but to read it again.

**Fix.** From store floor 6 the cursor holds the earliest deadline of the pages so far, and the counts of erases, shortened lifetimes, re-keys, policies and restores. These are what an index goes by too.
If none has changed, the next page says `confirms_earlier_pages`, and its validity stands for all. The two stores and the gateway's route use that.

**Still open.** The counts are the whole owner's, so any erase there spoils a reading. So does an expiry in it, or a last page that takes over 250 ms. If that befalls every reading, the listing is refused as before.
One over several owners is too, since a page confirms only its own owner's.

**Tests.** `test_a_listing_of_namespaces_may_take_longer_than_a_reply_is_valid`, `TestAPageOfNamespacesConfirmsTheEarlierOnesUnlessOneMayHaveGone`.
`test_a_long_listing_of_namespaces_is_served_beside_erases` is expected to fail.
