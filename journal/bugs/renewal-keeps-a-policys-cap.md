# Below store floor 3, a renewing read made a policy's cap permanent

**How it showed.** A record was saved until erased, a policy of 8 s was set, the record was read with `refresh_ttl`, and the policy was deleted.
Ten seconds later the record was gone, and its unread neighbour lived. LangGraph makes such reads by default.

**Cause.** Below floor 3 a gateway renews by a touch. It took the lifetime from the deadline that the read showed, which may be a policy's.

**Fix.** Below that floor a node of version 4 sends a client of version 4 each record's own deadline too, and the gateway touches with that.
No log entry changes. A record that comes without it, from an older node, is left alone.

Asking the control group for the policies would have let a gateway renew beside old nodes too. It was not built: it puts the control group on the
path of a read, and a policy that is deleted between the read and the question would still be missed.

**Cost.** At floors 1 and 2, eight bytes more for each record in a reply, which is encoded anew and not copied. A new gateway renews nothing
in a shard that an older node leads, so nodes are upgraded first. An older gateway keeps the fault.

**Test.** `TestARenewalBelowFloor3KeepsTheRecordsOwnLifetime`.
