# A message with half a surrogate pair was refused

**Found by** a tester of the adapters. ADK's own stores take such an event, as when a text is cut within an emoji.

**Cause.** Python's client could not write it as UTF-8. The store takes its escape in a value, which is what TypeScript sends.

**Fix.** Python writes the escape too. ADK's memory and its search replace the half with `?`.

**What failed first.** Both packages stored such a message in pieces, on the guess that the store refuses it. TypeScript's test then passed without that change.

**Test.** `test_an_event_may_have_a_lone_surrogate`.
