# An erase by a retired owner's key reached a record that the name had not meant last

**How it showed.** The oracle of names found it, in seeds 400001194, 500001413, 500006290 and 500011226. Store version 2 moves `notes` to `archive`, and `drafts` to `notes`. Then `trial:{id}` goes to `paid:{id}`, and,
with `notes` empty, `archive` goes back there. An erase of `trial:ana`'s `notes/1` destroyed the record that had come back. When that name was last live, it meant the one from `drafts`.

**Cause.** The proof refused a key that was given out after the owner's name was retired only if an earlier holder could still live. The last re-key had ended that holder's line, so there seemed to be none.

**Fix.** It also refuses if a re-key had given the key to another line by the time that the owner's name was retired, whether or not that line has ended. The current name works.

**Cost.** One more walk through the re-keys for an erase by key. No entry applies differently.

**What would fail.** Refusing every key that was given out since. An owner's old name with a row's new one would then never erase, and callers do mix them.

**Tests.** `TestAKeyThatWentBackSinceItsOwnersNameWasRetiredIsInDoubt`, and those seeds of the oracle. With the fix it passed two runs of 105,000 new histories, 15,000 of each kind from seeds 600000000 and 700000000.
