# Text search missed ł, ø, đ, ı and soft hyphens

**How it showed.** `lodz` missed `Łódź`, `KIRMIZI` missed `kırmızı`, and a soft hyphen split a word in two.

**Cause.** Folding drops the marks that Unicode's decomposition sets apart. It sets apart no stroke or hook, and `ı` has no dot to drop. The
soft hyphen counted as punctuation.

**Fix.** A table takes such letters to their base. It has each Latin letter below U+10000 whose Unicode name is a base letter "with" something,
or "dotless". The soft hyphen belongs to the word, and folding drops it. The sieve derives its answers from folding, and needed no change.

**Cost.** No stored form changes, since text has no index. It adds a map lookup for each letter of a word beyond ASCII that passes the sieve; this was not timed.

**Tests.** `TestWhatMatches`, and `TestEveryLatinLetterWithAMarkFoldsToItsBase`, which holds the table against Unicode's names.
