# A client kept a clock's old error

**Who found it.** A tester of the clients.

**How it showed.** A process began 5 minutes behind, and its clock was then put right. A put that had timed out at a paused gateway applied 15 s later, after its owner's erase.

**Cause.** The Python and TypeScript clients kept their distance from the wall clock, and learned it again only when a write was refused.

**Fix.** They keep the cluster's time on the elapsed clock, and check it against every reply, as the Go client does.

A tester of that fix found that a write's reply had no date. So a client that only wrote, with a clock 2 minutes ahead, still had a put apply 12 s late. Gateways now date those replies too.

**Cost.** One date is looked at for each reply, and a write's reply has one more header.

**Tests.** `test_a_clock_that_is_put_right_lets_no_write_apply_late`, its twin in TypeScript, and `test_a_client_that_only_writes_learns_that_its_clock_is_ahead`.
