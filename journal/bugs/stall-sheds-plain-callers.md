# A stall gets calls without a timeout refused

Fixed since, by [telling a stall from a flood](../admission.md#stalls). `TestCallersWithoutATimeoutOutwaitAStall` shows one of its two causes, the bound of 1,024 waiting calls for each core.
The other is that such calls get no grace while the backlog still grows.

`TestOverload` sent `Lethe-Timeout-Ms` around its stalls. Without the header, a stall of 1 s at half load gave these parts of the turns
in 4 s `overloaded`. The gateway had one core, and the builds ran alternately on a shared host.

| | A node stalls | The gateway stalls | Goodput at twice capacity |
|---|---|---|---|
| As it is | 47, 44, 42% | 11, 11, 10% | 97, 62, 94% |
| With a grace after a stall (6a2c3464) | 36, 41, 1% | 0, 13, 0% | 61, 67, 73% |

That trial treated all calls as patient for 3 s after one had taken 500 ms behind the gates. It did not end the refusals, and may cost
goodput, so it was removed. A likely cause is that each call of the backlog opens a connection, so that half the load is more than half the work.
