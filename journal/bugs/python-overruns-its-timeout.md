# Python's blocking client overran its timeout twentyfold

**How it showed.** A tester of the clients read 100 KB over a link of 20 KB/s with `timeout=2`. The call ended after 40 s.

**Cause.** urllib3's timeout bounds each wait for the socket, so an attempt lasted while bytes came. Its reply had then lapsed, and each lapse moved the deadline on. TypeScript did the latter too.

**Fix.** Each read and write of the socket gets only the time that the attempt has left. Lapses move the deadline once.

**Not chosen.** To read the body in a loop misses slow headers and slow uploads, and `read1` needs a newer urllib3 than the package allows.

**Cost.** One more system call for each 16 KiB sent, and for each read. This was not timed. A call can still run about 2 s over, for the one extra try after a pause.

**Tests.** `test_a_call_gives_up_on_a_reply_that_trickles` and `test_replies_that_lapse_put_off_the_timeout_only_once`, and the latter's like in TypeScript.
