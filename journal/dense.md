# The peak on twelve machines

The figures are in [docs/scale.md](../docs/scale.md).

## The question

On one machine of 32 cores, six nodes with 21 million records served 100,000 calls a second from 1,000 processes, and none failed.
The processes then used all of their 18 cores, so one machine can offer no more than a third of the peak.

That leaves a question for real machines. Do 12 of 8 cores serve the whole peak: 333,000 calls a second, from 2,000 processes, on 50 million records?
What do callers see when one is killed, cut off, paused or has a slow disk, and when it returns? How long does the rebuild of a lost one take, and what is the highest rate?

The first run collapsed at half the peak. The second asks whether its four fixes end that, and how far the same machines then go.
It has 30 load machines, since 18 were full at half the peak.
It served the peak, but collapsed once three nodes were out. The third asks whether the peak now survives each fault.
The fourth asks what is left: a roll from store version 4, a pause and a slow disk at the peak, and then a re-key of everything, with its rollback.
The fifth has only the re-key and its rollback, which the fourth did not finish, on as few machines as they need.
