# A member that the map had wrong, or that had the map wrong, was never found

**How it showed.** On real processes. A node that returned after all its former peers had been removed never rejoined, and kept erased data.
After a power loss of all nodes, one that came back on a new address kept the cluster down.

**Cause.** A node took mail only from members of its own map, and sent only to the addresses there. The map changes only through the control
group, whose rejoin waits for every voter's answer.

**Fix.** `internal/node/addresses.go`. Mail to a peer that has been silent for 750 ms carries a *hail*: the cluster's id, and the sender's address and
generation. The peer sends there until its map has another address, and checks in there. Three more ways cover those who would exchange no mail:

| Who | Is reached by |
|---|---|
| A member that shares no group with anyone | A hail from the control group's leader, every 2 s while it is silent |
| Nodes that have all moved | A hail to each address in `--join`, every 2 s while no control leader is known |
| Two nodes that have both moved | The addresses that a third has been told, which it passes on at each check-in |

An address is not believed from another cluster, a barred id, a superseded generation, or a second process while the first is heard. A barred node
is only told so there. So is a superseded store, and only by a neighbour that hears no other process of that id. It then rejoins as a new generation.

**Cost.** A new topic of mail, of about 70 bytes, which an older binary skips; such a node is found no better than before. A founder whose own address
differs from the one in a peer's `--peers` gets that peer's mail at both.

**Options that failed.**

| Option | Why not |
|---|---|
| Believe any holder of the certificate, also without the cluster's id | By reasoning: a new cluster may reuse the certificates and addresses of one that still runs, and its empty nodes would take that one's map. |
| Tell every superseded store, wherever it is | By reasoning: two processes with one id would outrank each other in turn, for ever. |
| Go back to the operator's address when a founder keeps hailing | Two founders that each believed an address which did not work never got another hail through. |

**Tests.** `internal/node/return_test.go` and `internal/node/addresses_test.go`.
