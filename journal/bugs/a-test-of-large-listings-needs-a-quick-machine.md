# A test of large listings needs a quick machine

**Found by** CI, which refused a whole set of fixes for it. It had failed twice before on busy cores, and was let pass since it held alone.

**How it showed.** `TestAListingOfItemsNamespacesIsBounded` got `unavailable`: each reply had lapsed. Beside twelve busy loops on two cores it failed in five runs of five.

**Cause.** The test listed pages of 4 MB, and demanded an answer. A reply is valid for 750 ms at most, and a slow page confirms no earlier one.
So a starved machine rightly refuses. That such a listing can fail is an open bug with its own test, `test_a_long_listing_of_namespaces_is_served_beside_erases`. This test is about the bound on bytes.

**Fix.** The labels and the bound are a twentieth of the size. The requests, pages and answers are the same, and the listing still passes the size at which it must take room.
The test divides the gateway's own bound, so it fails if that is missing.
It passed three runs of three beside those loops. Keeping only the refusal at full size was tried first, and failed all three.
