# Whose address is it?

## Problem

Without TLS a client learns its cluster from the first map that it gets. An address of a removed node may belong to another cluster by then.
Version 4 asked every address and took the cluster with the most. With its own three nodes down, one stranger was the most:
`TestAClientTakesNoStrangerThatAloneAnswers` showed it.

## Options

| Option | Outcome |
|---|---|
| Wait longer for the others | Any wait ends, and the stranger is then taken. |
| Demand that over half of the addresses answer | Safe, but a gateway could not start while two of its three seeds are down, though the third leads to 300 nodes. |
| Count a silent address for the cluster that lists it | Chosen. One live member speaks for the dead ones, and a stranger lists none of them. |
| Always demand the cluster's id | Exact, but every existing command line would break. It is offered as `--cluster`. |

A list may speak only after 500 ms, since a stranger can still list addresses that it once had, and whose new owners are about to answer.

## What it replaced

The client that wins is kept, and given all addresses as seeds. Version 4 dialled again, which could meet the stranger once more.
A member's `--join` had its own search for its cluster, and now passes its id. A client that found its nodes through a gateway had no check at all, and now takes the gateway's id.

## A node's own address

A node tells its address to each peer that it does not hear. The peer believes it by these rules:

- The node must give the cluster's id, and with TLS its certificate too.
- It must not be a removed node, run from a directory that its node has left, or be a second process while the first is heard.
- If the peer has the node listed elsewhere, it must have met that very store, on a binary of store version 4 or later and with no rollback since.
  Otherwise it has the store rejoin first.
- While another node is down, a peer that has met a founder elsewhere ignores any other store at that founder's address in its `--peers`.
  So a founder that goes back there after a reboot waits until its peers reach that node again, or until it is declared lost.
