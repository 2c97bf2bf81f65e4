# An erase's `found` is wrong after a re-key

**Found by** a tester of re-keys and erases.

**How it shows.** After `chat/facts` had moved to `facts`, an erase of `chat` and then one of `chat/facts` said that the second had found nothing. It took live memories.

**Cause.** The search for a live row stops at the last erase of what the name means now, while the erase is aimed at what it meant before.

**Open.** It is a stored result of the entry, and so needs a new store version.

**Test.** `test_an_erase_by_a_retired_name_says_what_it_has_found` is expected to fail.
