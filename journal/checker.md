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
