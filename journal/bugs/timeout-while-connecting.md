# `AsyncLethe` left a write in doubt that it had never sent

**Found by** one of our tests, once, on busy cores.

**Cause.** Its timeout fired while it was still connecting, and every timeout counted as sent.

**Fix.** It follows aiohttp's signals of a connection's start and end. Without them, it still counts as sent.

**Cost.** Requests are traced, which was not timed.

**Test.** `test_a_write_that_timed_out_while_connecting_was_not_sent`.
