# A few read-only keys took every lease

**How it showed.** Four keys took leases under long process names. Then no key and no gateway got one.

**Cause.** Each key could take half of what was left, which soon leaves nothing. All grants of one command were held against the state before it.

**Fix.** The leader counts a command's grants and renewals as it fills it. The last quarter of the leases, and of the room for their names, is a reserve,
in which a key may hold a thousandth of what is left. Callers go unnamed once half of the room for names is taken.

**Cost.** Two large keys share three quarters of the table. More than a thousand keys together could still use up the reserve.

**Not chosen.** Cutting a process's name would change its grant's origin, so a repeat would get a second lease.

**Test.** `TestAFewKeysLeaveALeaseForAGatewayAndTheNextKey` in `internal/control`.
