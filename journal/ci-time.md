# CI in half the time

**Problem.** `.ci/run` took 32 minutes on 32 cores, and recorded no step's time. Its steps ran in turn and stopped at the first failure,
so one type error, found late, cost a whole run.

A whole run now takes 14:07 from an empty build cache: 2:29 for installs and linters, and then 11:38 for the planted bugs, which are the longest lane.

## What each step costs

Each was timed once, on six cores of a busy AMD EPYC machine and mostly beside another step. The first four ran on the code of `390c69e1`.

| Step | Wall | CPU | What bounds it |
|---|---|---|---|
| `test` | About 7 min | 33 min, without builds | The simulator's seeds took 13 of those. `node` and `shard` each ran on one core, for over 5 minutes. |
| `planted`, with shared builds | Not timed alone | 81 min | Seeds, at about a CPU-second each. One bug took 27 of the minutes, and was stopped. |
| `cases`, 12 at once | 5:08 | 14:11 | Waiting. All passed at two cases to a core. |
| `faults`, 4 at once | 6:56 | 15:52 | Two tests of full disks, of 4 and 6 minutes, which started late. |
| `sdks`, 3 workers | 4:08 | 6:17 | Python's 1,210 tests |
| `install` | 4:55 | 11:04 | Cold builds for four platforms |
| `s3`, `monitoring` | 1:40, 1:18 | 0:28, 0:36 | Waiting |

## Planted bugs

Each of 560 bugs had its own build, of 4 to 21 CPU-seconds. Now 547 share one build for each package.

| Option | Verdict |
|---|---|
| A switch in the product | No build may be able to ship a bug. |
| The edited body in an `if` or a closure inside the function | Not built. In a block, `:=` shadows a named result. A closure's signature fails where a parameter has its type's name. |
| **A twin of the function in the overlay, to which the original hands its call** | Taken. The other 13 bugs edit a constant, an import or a signature, or add a function, and keep their own builds. |

- Twins change inlining and escapes. So each test first runs in the same binary with no bug chosen, and if it fails there its bugs get their own builds. None did.
- A twin that does not compile would stop all bugs. A `//line` directive makes the compiler name it, and it is left to its own build, which fails.
- The variable's name first began with `LETHE_`, and `lethe dev` keeps those from its nodes.
- The shared build does not notice that an edit leaves an import unused. A run of ten bugs or fewer does.

We had guessed that builds were nearly all of the cost. But 112 of the simulator's bugs needed 1,388 seeds together, and `new-leader-skips-horizon` alone needed more.
A profile of the simulator was flat. So a search starts with two workers, takes up to eight after 40 seeds, and runs at low priority.

## The rest

| Change | Gain |
|---|---|
| Five lanes, each on its own cores | Steps that wait no longer hold the whole machine. The shares follow the table above. |
| `t.Parallel` in 57 slow tests of `node` and `shard` | They had taken 198 s and 182 s in turn, and took 63 s and 82 s. |
| Cases and hard faults start longest first | Not measured. The two longest faults had started a minute late. |
| `pytest-xdist`, with a range of ports for each worker | Not measured alone |
| Each release is built once | Six builds for ten |

`t.Parallel` in the harnesses was rejected. It would reach the tests that count allocations, and would run a subtest after its parent has checked what the subtests met.

## Tests that fail now and then

`new-leader-skips-horizon` is close to the simulator's limit. At `390c69e1`, searches from seeds 1 and 2,400 were stopped without a catch, after 27 and 6 CPU-minutes.
One from 3,700 caught it at 3,971. So a change that reshuffles the seeds may let it survive all 5,000. `horizon.TestASuccessorWaitsForJustWhatRemains` catches it at once.
The cure is to have the simulator aim better at an erase just after an election.

Most [bad runs](bug-round.md) had a load of 60 to 700. Lanes and a network for each Go package remove two ways in which tests disturb each other. None of those runs was traced here.
