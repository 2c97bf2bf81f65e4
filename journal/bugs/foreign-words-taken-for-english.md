# A search dropped words that fold to English function words

**Found by** a tester of the clients. Our folding of strokes had widened it; `0a752e6` did it for accents.

**How it showed.** `hvilken sø` did not find a memory with `sø`.

**Cause.** A query's words were folded, and then held against the list of function words, which has "so".

**Fix.** Only a word that was written without accents or strokes can be one.

**Cost.** French `à` now counts in a query, and matches "a".

**Test.** `TestWhatMatches`.
