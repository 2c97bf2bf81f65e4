# An erase's `found` is wrong after a re-key

**Found by** a tester of re-keys and erases.

**How it showed.** After `chat/facts` had moved to `facts`, an erase of `chat` and then one of `chat/facts` said that the second had found nothing. It took live memories.

**Cause.** The search for a live row stops at the last erase of what the name means now, while the erase is aimed at what it meant before.
It also counted the rows that had left the namespace, and so gave up beside 1,024 live ones.

**Fix.** From store floor 8, an erase of what a name means now seeks only there. One that is aimed at an earlier meaning does not stop at the last erase.

**Tests.** `test_an_erase_by_a_retired_name_says_what_it_has_found` and `TestAnEraseSaysWhatItHasFoundAfterARekey`.
