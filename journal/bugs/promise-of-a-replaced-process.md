# A lease rested on the promise of a process that had been replaced

**How it showed.** In the node tests' cluster. Node 3 ran on two machines, as when one that seems dead is replaced. The leader reached only the
former, and node 2 only the replacement. The leader then answered the replacement's rejoin, and was cut off. The other two elected a leader at once
and confirmed a put, which a get at the first leader missed.

**Cause.** A replica keeps the promises that it may have forgotten by refusing votes for a second after its start. That assumes that the process
before it had ended by then.

**Fix.** A leader that answers a rejoin stops counting on that follower's promise. From then on it ignores the former process.

**Cost.** If its lease rested on that follower alone, its reads wait for the next heartbeat's answer. The replacement could instead wait for a
second after the last answer, but that would delay the first election after every power loss.

**Test.** `TestLeaseEndsWithThePromiseOfAReplacedProcess` in `internal/node`.
