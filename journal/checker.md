# Verify an order instead of searching for one

## The problem

A simulator seed has up to 2,000 calls and should be judged in about 20 ms. A drill has millions, many on a
few hot records, with hundreds of writes whose outcome stays unknown to the end. The verdict must be the same
on every run, and a timeout is not a pass.

## Options

**Porcupine per record**, with lists and wide erases copied into each record's history. Rejected on paper,
not measured. Every open write doubles the states to search, a timeout depends on the machine, and records
judged apart may pick different instants, so batches and wide erases need a second checker anyway.

**Use the order that the replies claim.** Revisions order an owner's writes and epochs its erases, and every
read returns its epoch. So the checker sorts, tests the order against real time, gives each read the least
prefix that it must have seen, and compares. A store that lies about the order fails the same tests. This was
chosen: about 20 ms for 2,000 calls with a dozen migrations, and 2 s for 300,000 calls on ten owners, on one
busy core.

The price is that unknown outcomes are bounded, not searched. Porcupine stayed as the oracle in the tests,
with a whole owner as its model. On 50,000 small histories with known outcomes the two agree (9,972 illegal).
With a quarter of the writes unknown, the checker passes 33 of 8,790 illegal ones, and fails no legal one.

An unknown put with a short lifetime can explain a missing record: it replaced the record and expired unseen.
Left at that, one such put would excuse every later loss on a hot key. So each is spent once. An unknown erase
needs an epoch that no known erase made, which limits it in the same way.

## Wrong guesses

Each was a false alarm, found by the simulator or by the sound in-memory store.

- *`committing` means that both names work.* A commit can be asked for while the migration is preparing. A put
  to a new name is then a record of its own or the old one's, and no reply says which. The workload now writes
  by new names only once they are known to be active.
- *A name that fits `to` has an old name.* When `to` lies inside `from`, its twin may fit `to` as well.
- *A miss is final.* Not when the read overlaps a change of names, and the record is missing by only one side's.
- *A touch proves that the version before it was live.* An unknown touch that nobody saw may lie between.

## What it found first

A slow scan is ranked in one attempt and fetched in a second. The session returned the first's rows with the
second's epoch, so a reply could show an erase and miss a put before it. With `if_epoch`, a summarizer would
have trusted that epoch. It showed in 3 of the first 100 seeds, and only because reads are held to their epoch.

## Its rules in store version 7

| Matter | Rule |
|---|---|
| Names | An erase or a policy must cover what its [name means](../docs/reference/names.md), and nothing else. A re-key that gives a retired name to other records is a violation. No read may go by earlier names than one that ended before it. An erase's `conflict` is excused, and counted, only where the checker's own model gives the name a second meaning. So is each refusal of a policy or a re-key, by its cause. `shard.TestErasesAndPoliciesMeanWhatTheDocsSay` holds both to the same rules in random histories of odd patterns; `-oracle-first` and `-oracle-seeds` choose them. |
| Expiry | A record's window opens 1 s before the put's start plus its lifetime, and closes 2 s after the put's end plus its lifetime. Inside it a read may hit or miss, but a miss is final. A policy that is in force moves the window earlier. |
| Renewals | A read that renews must show a deadline a lifetime ahead, and the window opens no sooner. Any such read, answered or not, may have put off the close of any record in its scope. |
| Walks | Pages are linked by their cursors. A walk that ends must have shown each record that was surely live and selected throughout, no revision twice, and no record three times. |
| Imports | Beside the workload, one caller exports a new owner, and imports the lines again and again, there or under another name, between rewrites and erases. Each verdict and each read must be the one that a model gives. The run ends at its first failed call. |
| Unknown outcomes | Such a write applies once or never, at any later time. A read that returns its value settles it, and so does an epoch that nothing else explains. |
| Changes of names | Admin replies tell when a migration began and ended. A call that overlaps such a change must be right by the names before it or by those after it, as a whole. |
| Searches | The results must be the nearest by cosine, in order, to within 0.0001. |

## How the checker itself was measured

`go test ./internal/verify/check` runs the workload on a small in-memory store, which must pass, and on that store
with each of 50 flaws, which must fail under the right promise. It also compares verdicts with porcupine's
search on small histories with one damaged read. With `-seeds 500`, as recorded at commit `94d8de9`:

| 50,000 histories | False alarms | Not linearizable | Of those, passed |
|---|---|---|---|
| All outcomes known | 0 | 9,972 | 0 |
| A quarter of the writes unknown | 0 | 8,790 | 33 |

`go test ./internal/verify/check -run '^$' -bench Judge` then, on one core of a busy AMD EPYC machine, judged 2,000 calls in
about 20 ms, and 300,000 calls on ten owners in about 2 s.
