# The simulator took a stalled start for a spin

**How it showed.** Harsh seed 1000212011 failed with "no progress", though its simulated time was passing and no limit on time was near.

**Cause.** A run ends after five million events, which is there to stop a node that spins while time stands still. A frame for a node that is
still opening is offered again about once a millisecond, and each offer counted. On a stalled disk they used up the limit.

**Fix.** Those offers are the simulator's own, and are not counted. Every event that a node causes still is, and the 45 s in which a run must settle are unchanged.

**Cost.** A node that never opens now fails its seed by those 45 s, which takes about two minutes of real time.

**Test.** The seed is in `failed-seeds.txt`. The planted bugs that stall a node are still caught.
