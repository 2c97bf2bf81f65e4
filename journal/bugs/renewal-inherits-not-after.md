# A renewal inherited any not-after time

**How it showed.** A batch with a renewing get and a put was sent under an idempotency key, and again with a `Lethe-Not-After` in the year 10000.
The leader panicked, the gateway tried the next one, and two of three nodes were down. With an ordinary not-after time that had passed, the
repeat got `outcome_unknown` in place of its first result.

**Cause.** The renewal's entry is JSON, and holds the request's not-after time. That time was checked only for a first attempt at a write: a
repeat is answered before the check, and a read never comes to it. `wire.JSON` panics on a time that RFC 3339 cannot write, and a renewal
whose time has passed is refused.

**Fix.** `Request.Check` refuses a not-after time outside the years 1970 to 9999, on arrival. A keyed batch that arrives after its not-after
time can only be a repeat, and [renews nothing](late-repeat-lengthens-a-life.md).

The other calls of `wire.JSON` were read for values that come from a caller. One more took any time: `Client.Restore`, given a backup after the
year 9999, panicked in the client or the gateway. It now refuses that.

**Not done.** Taking every renewal's deadline from the node's clock would let an attempt that was delayed in the network lengthen lives after
its call had ended.

**Cost.** None in speed or format.

**Tests.** `TestARenewalWithANotAfterOutOfRangeIsRefused` and `TestALateRepeatThatRenewsGetsItsFirstResult`, in `internal/node`, and
`TestARestoreOfABackupAfterTheYear9999IsRefused`, in `client`. `FuzzHandle` had missed it, since it ran only store version 1 and repeated nothing.
It now runs every version, with a backup target, and sends each frame twice.
