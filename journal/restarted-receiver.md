# A snapshot whose receiver restarts

**Problem.** Seed 334 at 9a9722c8 had no control group for 4 s after its last fault. Below floor 5, a replica that restarts has lost its staged chunks.
It ignored the next one, and its leader sent that again until it gave up, after 5 s.

**Rule.** The replica acknowledges chunk zero, and its leader begins anew. A leader of version 4 ignores that, as it does any acknowledgement of another chunk than its latest.
Giving up sooner would also end snapshots that only wait for room or for a slow disk.
