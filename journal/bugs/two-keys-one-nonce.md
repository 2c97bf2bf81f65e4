# Two keys with one nonce made the control group's replicas differ

**How it showed.** Two keys took leases with the same nonce, process and versions. The second released its own, a node restarted, and the first
repeated its grant. That node renewed a lease where its peers granted one, and it stopped.

**Cause.** The index of grants leaves out the key. The release deleted the shared entry, and the restart built it again from the lease that lived.

**Fix.** The leader takes the nonce out of a grant whose origin is another key's, in its state or in the command that it is filling. A new leader
takes no grant until it has applied its predecessor's entries. No entry applies differently, so this holds at every store floor.

**Cost.** Each repeat of such a grant gets a further lease, which lapses. A pair that an older leader has let in stays a risk while one of its leases lives.

**Not chosen.** The key in the index would change how entries apply, and protect nobody below floor 4. A nonce that is hashed with the key has only
64 bits, so two keys could search for a collision.

**Tests.** `TestTwoKeysWithOneNonceLeaveTheReplicasAlike` in `internal/node`, and `TestTwoKeysWithOneNonceInOneCommandShareNoOrigin` in
`internal/control`. `TestANewLeaderGrantsNoLeaseBeforeItHasAppliedTheLastOnes`, in `internal/node`, shows the new leader's wait.
