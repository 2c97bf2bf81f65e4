# A start and a discard passed over a store that they could not see

A tester of the fixes to a node's directory found these.

| How it showed | Cause | Fix |
|---|---|---|
| A lone node whose store had been copied into `store/store` served as an empty cluster. A discard left such a folder, with its rows. | A fix had made both ignore every folder, so the start dropped the witness | Only `lost+found` and hidden folders are ignored |
| After one I/O error at the original's lock, a copy served. After a reboot so did the original, with an erased memory. | Any failure to mark the original counted as a disk that had failed for good, and no later start tried again | That start fails, unless the disk is read-only, full or another user's |
| `discard` said "Discarded" while the disk behind a linked store was unmounted, and deleted only the record of damage | A link that led nowhere counted as a folder that was gone | It is refused |

**Cost.** A copy does not start while writes at its former path fail with an I/O error. The message says to delete `store/home` if that lasts.

**Limit.** An original on a read-only or full disk still gets no mark, only the warning to delete it.

**Tests.** `TestALoneNodeRefusesAStoreThatLiesOneFolderTooDeep`, `TestDiscardDeletesOnlyAStore`, `TestAFailedReadAtAStartStopsOnlyThatStart`, `TestDiscardRefusesALinkThatLeadsNowhere`.
