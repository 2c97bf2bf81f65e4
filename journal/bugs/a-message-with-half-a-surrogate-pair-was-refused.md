# A message with half a surrogate pair was refused

**Found by** a tester of the adapters. ADK's own stores take such an event, as when a text is cut within an emoji.

**Cause.** A value must be Unicode.

**Fix.** Both packages store such a message in pieces, whose text has the escape as plain characters. That is no new form, so released packages read it. ADK's memory and its search replace the half with `?`. A session's state must still be Unicode.

**Tests.** `test_an_event_may_have_a_lone_surrogate`, and "a message may have half a surrogate pair" in `user-writes.test.js`.
