# A write appeared after its not-after time, and after a read had missed it

**Since then.** What was left has gone, since [version 3 no longer serves beside this one](../window-of-versions.md).

**Found by** the promise check, at `0a752e6`.

**How it showed.** With both followers paused, a get 0.3 s after a put's `Lethe-Not-After` found nothing, and a later one found the put. Under faults, puts appeared over 20 s after they were sent.
The docs tell a caller in doubt to read back, so it would save twice.

**Causes.** There were three.

1. The time is checked when the entry is logged, and reads did not wait for the log.
2. A leader that lost touch gave up on its proposals, and on regaining it in the same term served reads before those had applied.
3. A clock that is up to 1.2 s slower, a new leader's or the same one's after a step, would still log the write.

**Fix.** A read waits for its own owner's logged writes whose time had passed at its arrival. A leader that regains touch begins as a new one does. And no write is logged whose time may have passed by any earlier
read's clock. It gets `unavailable` until it has passed by this clock too, since only then is a refusal final. The control group refuses reads while an admin call is overdue.

Logging the time before each read would also do, but a read must cost no Raft message. A fixed margin of 1.2 s on every write would refuse every short stamp.

**Cost.** One atomic load for each read. A write whose time falls within 1.2 s of a change of leader is refused.

**Left at first under a released leader.** A tester's check saw this twice more in upgrades from version 3, each time as an older node regained touch. That is its cause 2, by inference.
Its cause 1 shows on real processes though the client and both followers are upgraded: `TestAReadSettlesAWriteUnderALeaderOfVersion3` in `.ci/faults` showed it.
No change to the new binary can mend it. Every upgrade passes through a state in which old nodes are a majority and old gateways serve, and there the write and both reads need no new process.

**Tests.** `node/notafter_test.go`, `replica.TestALeaderThatRegainsTouchFirstAppliesWhatItHasLogged`.
