# An erase of a namespace whose keys had all moved took nothing

**How it showed.** A tester of the others' leads committed a re-key from `episodic`, `note:{id}` to `journal`, `{id}`. An erase of `episodic` got a receipt, and all its memories were still served in `journal`.

**Cause.** Other keys could use the namespace, so it counted as live. Only after a rollback did the leader ask whether the erase might be aimed at what had left.

**Fix.** It asks after a commit with a key pattern too. An erase that would take nothing gets `conflict` while the owner has memories where those keys went, and the message says where.
To follow the keys would be a guess: a re-key may have split a namespace so that its parts can be erased apart.

**Cost.** Such an erase looks at the owner's rows. An app that clears an empty namespace gets `conflict` there, also for memories that were put under the new names.

**Test.** `shard.TestAnEraseOfANamespaceWhoseKeysHaveAllLeftIsRefused`.
