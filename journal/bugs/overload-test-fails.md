# `.ci/overload` fails in some runs on a shared machine

**Found by** a developer: five of six runs of the release failed. **It is open.** These causes are fixed: [shedding that outlived its flood](shedding-outlives-its-flood.md),
and [wasted reads and piled-up callers](../whole-turns.md).

These runs had six cores of their own in a virtual machine of 32, whose load was 28 to 78. The last two rows ran side by side. The figures are goodput in percent, in the order of the runs.

| | Passed | `gateway` (70) | `nodes`, turns (60) | `relayed` (70) | `inside` (70) |
|---|---|---|---|---|---|
| The last two fixes, before their rebase | 4 of 5 | 80, 71, 80, 71, 77 | 92, 86, 98, 101, 104 | 80, 81, 89, 86, 89 | 85, 78, 77, 84, 78 |
| With them, `70985510` | 3 of 5 | **69.6**, 71, 72, 72, **63** | 90, 90, 94, 95, 100 | 107, 91, 89, 88, 84 | 79, 85, 73, 74, 72 |
| Without them, `28c66d24` | 1 of 5 | **67**, 78, 81, 72, **59** | 75, 89, 75, 76, 87 | 86, 86, 87, 85, 81 | 86, 78, **66**, **68**, **69** |

Neither fix is aimed at `gateway` or `inside`, so their differences may be those of the cores.

| What still fails | What is known |
|---|---|
| Goodput in `gateway` and `inside` | A refusal costs a gateway about a quarter of a turn, half of it in the kernel. That leaves about 70% at twice the load, which is the bound. And the machine's speed varies: a fixed loop on a spare core, judged as the test judges goodput, scored 58 to 151%. No reads are wasted in `inside`, and its profile is flat. |
| `relayed`, at half load after the flood | In one run of the first row, the nodes refused 275 puts two seconds after the flood. In another slow ending, two nodes wrote almost twice as much as before, and all logs' limits were at their least. So the guess is a write-back. |
| `inside`, at half load after the flood | The queue at `cpu` can grow even there. It did not fail in these runs. |
| `noise` | It failed once in the last row. In one traced run, the slow reads came while 1,000 connections opened, and in short clusters that may be the collector's marking. |
| A stall, in two earlier runs | Not traced. |

| Tried | Result |
|---|---|
| Refusals sent together, every 10 or 40 ms | Each still took 21 µs to send, with no clear gain. |
| Rounds three times as large | One run had 12% more answers inside a node. Four later pairs had none: 8,594 to 9,462 good turns, against 9,144 to 9,638 with the usual rounds. |
| A plain caller's refusal prolongs shedding by only three turns | Undone. `inside` then had 160 to 497 turns refused after the flood in four of twelve runs, against at most 42 in six before. |
