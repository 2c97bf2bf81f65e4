# One owner for the layout of keys

## The problem

The letters of spaces and parts were declared in a dozen packages, and offsets such as `key[1+8:]` were known in several.
A new layout of rows would have had to find them all, and nothing would have noticed two packages choosing one letter.
Raft entries were keys that behaved unlike all others: a snapshot saw them as last committed, and the core had to know that.

## Options

| Option | Verdict |
|---|---|
| Share only the letters, and let each package assemble its keys | Order, lengths and inversion would still be spread out. |
| One package of constructors and parsers that return plain bytes | Chosen. A caller cannot extend a key with the builder's methods, and each key is still one allocation. |
| An opaque key type in `kv.Reader` and `kv.Batch` | The compiler would forbid slicing, but snapshots, the cache and both stores need the bytes. A test of the source does that job. |
| A separate file for the Raft log | It changes the disk's format, and loses the one commit that holds both a snapshot and the log that it replaces. |
| `kv.LogWriter` in the batch and `kv.LogReader` on the store | Chosen. Both stores still file entries as keys, so the simulator's search of a whole disk for erased bytes still finds them. |

Truncating and trimming are one method, `DropEntries`, because both stores do the same for either.

## What the checks found

- The bytes in `testdata/store-2.txt` were printed by the constructors of commit `3032180`, not by the new package.
- The model test of the log interface lost an empty entry that lay at the very end of a file of the commit log, when that
  file was shed. Raft never writes an empty entry, so no node could have met this. It is fixed.
- The tests that walk the repository checked no file in a linked git worktree. There `.git` is a file, and skipping it skipped the whole directory.

## Keys of older versions

Until it is converted, a row of store version 1 or 2 has keys too, and a value above 2 KiB lies apart:

| Key | Value |
|---|---|
| `o` place `b` ^revision | The row |
| `o` place `i` hash of name | Revision |
| `o` place `n` hash of namespace, ^revision | Nothing. One key for each prefix of the row's namespace. |

| Key | Value |
|---|---|
| `o` place `q` ^revision | A moved row as it was, if its migration began below store floor 5 |
| `o` place `v` or `w`, ^revision | A value above 8 KiB, or an embedding. Store floor 7 moves both into [annexes](../docs/internals/rows.md#large-values-and-embeddings). |
| `o` place `y` hash of name | The last line from elsewhere that an import saved under that name: its origin, its times, and whether a write here has replaced it. Store version 4 left some other keys here, which are no longer read. One more key has the owner's first and last import, and the clusters that those came through. Never deleted. |
| `o` place `z` | The `former_owners` that imports brought at store floor 4, [sealed](../docs/reference/purge.md#owners-names) under the owner's name. An erase of the owner deletes it. |

A migration that began below store floor 5 keeps a copy of each moved row in **quarantine**, also after the floor has risen. Deleting or overwriting the row deletes its copy.
Commit drops the copies. Restore takes one only if it passes the same proof as its row, and deletes the rest.
