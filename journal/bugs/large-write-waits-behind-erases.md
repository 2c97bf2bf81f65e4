# A large write waits long behind a flood of erases

**Fixed.** At commit `3b242140`, `lethesim replay 1276` fails with "write work has starved beside a flood, at the gate log". Later commits changed that seed's story, and it passes.

64 callers sent erases, and one sent 200 touches, which cost most of the gate's limit. The touches had waited for 90 ms and 130 erases, where the simulator allows 128.

The gate says that nobody passes the one whose turn it is. But it works the turn out anew at each release. The touches did not fit, the erases' class then held less, and so it went first again.
Each time it got fewer places: 62, 29, 18, 11, 6 and 4. So the wait has an end, but takes several commits in place of one.

Now a waiter whose turn has come, and that costs over a quarter of the limit, keeps its turn while it is within its shares. Bulk work does not, so no erase waits for more than one ordinary write.
In `TestALargeWriteKeepsItsTurnBesideAFloodOfErases` the write had waited for 9 commits and 185 erases. It now waits for one of each.
