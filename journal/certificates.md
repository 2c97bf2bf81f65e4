# Certificates: renewals, the floor, and a clock between two dates

## The problem

Certificates ended after 820 days. Nothing warned of it, `/readyz` said ok afterwards, and no process read its files again.
A leaked one could be shut out only by a new authority, which meant stopping every process at once.

## Reloading

Each process reads its three small files once a second. A watch was not tried: Kubernetes swaps a link above the files, and a poll needs no case for that.

A change counts once two readings agree, since a copy replaces the key and the certificate one after the other.
The files are then refused, as a whole, if they would cut the process off. Two of those rules order a change of authority:
the new certificate must be signed by an authority that the process already trusts, and the new `ca.crt` must still cover the certificate that it replaces.
They look only at the process's own past, so they catch a skipped step and not a machine that was left out.

An open connection keeps the certificate that it began with, so a reload also replaces the outgoing ones.
`Pool.Redial` would have failed the calls under way, and followers would have taken the closed connections for a dead leader.
`Pool.Renew` lets each finish first. In the tests, no put fails through a renewal, a raise of the floor or a change of authority.

## The floor

| Option | Why not, or why |
|---|---|
| A list of revoked serial numbers | The operator needs the leaked file, and the list only grows. |
| A floor at the oldest certificate in use | It can never bar a member. But if one node was left out, it bars nothing and reports success. |
| **A floor at the certificates in a directory** | One date in the map. The leader refuses it while anybody uses an older one, and names who. |

The date is `NotBefore`, so it works with any issuer. It has only seconds, and `lethe certs` makes each run's later than the last one's.

Nodes report their own certificate. Gateways are not members, so each node reports the oldest that a gateway's open connection has shown.
A thief can hold up the floor that way, and so can a dead node. `--evict` passes over both, but never over a node that is up.
The command returns once each such node has synced the floor.

The simulator found a hole in seed 5000000022. Below store floor 7 the leader logged the call unchecked, for the replicas to refuse.
The fence rose first, and the call barred a node. The leader now refuses it itself.

The floor does not reach HTTPS clients, or a process that has yet to fetch the map. A new authority does.
A thief of the nodes' certificate can write the logs until it is barred, and the floor undoes none of that.

## A clock between two dates

A starting node refused a certificate that had expired by its own clock, unless that clock ruled out its own certificate too.
So during a renewal, one wrong clock stopped a cluster after a power loss. The rule was there for another case: a leaked certificate that
expired while the node was down, whose holder answers for the other clocks. The node sees the same in both.

One wrong clock is within the fault model. The first answer was that the clock alone refuses nobody, and the floor covers the leak.
That let a thief turn the time back and then count as a node, which version 6 had prevented, and below store floor 7 nothing can be barred.

The peers need only the node's answers to rejoin. So such a peer is let in to compare clocks and rejoin, and the time that it gives does not clear it.
The cluster serves without the node whose clock is wrong, and that node is back once its clock is right. A thief can still give a wrong time, which only the floor prevents.
