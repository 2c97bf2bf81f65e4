# Cheaper reads

## The problem

At 1,000 turns a second in `concurrent`, `perf` gave 461 µs a turn in the clients and 786 in the nodes. Of the nodes' part, 210 were the nine reads.
That is 14 µs for a list that takes a fraction of that in a loop. At this rate every cache of the processor is cold, so a read costs what it touches, not what it computes.
With 3,000 owners drawn in turn, `BenchmarkCached` showed the same: 15 to 21 µs for a list, and 8 to 11 for a get.

## What was tried

All are `compare` in slices, on three cores for servers and three for clients of a busy machine. Each is one or two runs, so 3% is noise.

| Change | Alone | Kept |
|---|---|---|
| No allocation for each row. One `codec.Each`, deep in the form of an exported record, had moved the decoder of every row to the heap. | 31 allocations a list became 9. No change in time showed. | Yes |
| Load the next 21 rows' cache lines in one loop | A list in the tail: 15 to 19 µs became 9 to 11. In the head: 17 to 21 became 15 to 16. That trial loaded the next 10 KB; the kept form passes over other namespaces' rows. | Yes |
| Look at the heap less often while its limit is far | The look had been 9 µs a turn in the profile | Yes |
| Those three together | Nodes: 728 to 696 µs a turn | |
| Huge pages under the heap, on top of them | 696 to 685, within the noise. It needs a goroutine that reads the process's maps, and gives back less memory. | No |
| Huge pages under the program's text; under the heap; under both | On a quiet machine, nodes' µs a turn in `concurrent`: from 506 to 506; 494; 485. At 6,000 turns a second, from 335 to 335; 341; 332. A busy machine had shown 11%, which was noise. | No |
| A second worker only once calls would wait 500 µs, not 200, or 1 ms behind the node's turn. Rounds had made that turn long enough to wake one each time. | `concurrent` 3% at 1,000 turns a second and 4% at 3,500, in one run each on a busy machine. Read p50 stayed at 0.62 and 0.72 ms. | Yes |
| A profile-guided build | In the same runs, 506 and 334 | No |
| Join an owner's reads into one request | `concurrent` 4% at 1,000 turns a second and 6% at 4,000. `single` -1% and 6%, where read p99 fell from 7.2 to 4.8 ms. | Yes |

## Wrong guesses

- An earlier trial of loading rows ahead had been 2% worse, on a ruler with 11% of noise. It was a gain.
- Joining was expected to give 10%, from the profile's cost for each request. But most of that cost is the first run of cold code. The other eight requests had been nearly free.

## What joining must not change

- A node ends a request's pages early once it holds 4 MB. So a joint request allows 512 KB, and past that each read goes alone.
- One bad name refuses a whole request. So on any error but an outage or overload each read goes alone, and the next 1,024 do not try.
- The first caller's context may end first. The others then read alone.
- A caller may be woken long after the reply came. So each checks the validity on its own goroutine.

## What is left

Of the clients' 450 µs, the bench's own driver is about 120 and the kernel's two sends and two receives 110. A new goroutine's stack grows once, which is 25 to 45.
In `single`, waking other threads for nine goroutines is 75 more. A library can remove none of those. In `fleet`, ten round trips are 600 µs in the kernel, of which 250 wake sleeping cores.
