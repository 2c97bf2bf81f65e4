# A slow read failed at its first `overloaded`

**How it showed.** In our own `TestStalledClientsAreInNobodysWay`, at a load of 144, a read of 20 MB from an otherwise idle node got "too many large replies on their way". It was seen once, and not reproduced on real processes.

**Cause,** as read from the code. A read that takes a second is sent again, and so is one whose reply has lapsed. One such reply takes all of a small node's room, so the next attempt is refused.
A read's 250 ms of patience with overload counted from its start, and were long over.

**Fix.** They count from its first such refusal.

**Cost.** A read that is refused late ends up to 250 ms and one attempt later.

**What remains.** A node with a few percent of a core cannot deliver 20 MB within the longest validity, and that read gets `unavailable`.

**Test.** `session.TestASlowReadIsTriedAgainAfterItsFirstOverload`.
