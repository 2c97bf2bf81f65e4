# An erase's reference kept the owner's name, in a script without spaces

**Found by** a tester of re-keys and erases.

**How it showed.** The reference 删除张伟的数据 passed for the owner 张伟, and the feed of erases kept it.

**Cause.** The check looked for whole words.

**Fix.** Each character of such a script counts as a word, by the list that searches use. That also finds a Latin name amid such text.

**Tried first.** The first list of separators lacked control characters and the zero-width space, so a name after one passed, though it had been refused before. A tester of the fix found that.

**Test.** `TestAReferenceHoldsNoOwnersNameInAnyScript`.
