# A run's own delete excuses only itself

**Problem.** A run may delete an item and save it afresh, or delete a thread and go on with a summary. The guard allowed that by dropping
the reads before the delete. But the run still holds what it read. So if another erased the same item, before or after, the run put the erased text back.
A thread's summary was saved likewise after the user's own delete.

## Items

| Option | Verdict |
|---|---|
| The client asks for the erase before its own, as the saver does | One more get for each delete, and an erase after the run's delete still needs a read in the guard. |
| Replace the index of erases, for the whole request, by one without the run's own | A trial did so. It also changed what `based_on` sees, and read all the evidence for every guard with a delete. |
| Ask the index first, and read the evidence only if it shows an erase of that name | Chosen. |

The guard lists the epoch of each delete. Every other epoch is another's. If all epochs since a read are the run's, nothing is looked up.
Otherwise `erase.Others` reads the evidence from the newest epoch down, once for each request, and within the bound of looks.

A derived item that was read is judged by its sources too. A search shows none, so the put is refused if another has erased anything since, unless the request finds the item whole as it deletes it.
The first rule refused only if a derived item had gone before the run's delete. A seeded model broke that in 5 of 1,500 stories:
the erase of a source takes nothing along once the run has deleted the item, or another has saved it without that source.
A partial guard leaves out the deletes of other items, among them the run's own of a source. It gets `conflict` in that case, and the stores then send the whole guard.

An item may also gain a source after the read, and go with it. That leaves no evidence under its name, and the run's delete then excused the put. This was found by reading, and then reproduced.
So the put is refused if another's erase took any derived item between the read and the delete, unless the request itself deletes the very item that was read.
A delete's `found` could not narrow that, since another may have saved a new item of that name meanwhile.

This changes how an entry applies, so it waits for store floor 7. Refusals are remembered, so at floor 6 they keep their old words too.

## Threads

The trial sent a thread's deletes in the guard as well. A shard at floor 6 would refuse every such put, and a package does not know the floor.
But the saver already proves that no other delete lay between its read and its own. So the guard now keeps the thread, dated at the run's own last delete.
That needs nothing new of the shard, and holds at both floors.

## A name that returns

After a rollback and the same re-key again, a guard took a name for another record's. It now compares the record that the name reached then with the one that it reaches now.
The test erases the record under each of its names on the way, since the risk is an erase that the old refusal had hidden.

The seeded workload sends only guards without puts. So these rules are tested by every order of up to three deletes, in the shard and through the packages, by planted bugs,
and by seeded stories of reads, deletes, erases and re-keys against a model (`guard_model_test.go`).
