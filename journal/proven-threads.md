# A conversion proves a record's thread, or refuses its writes

**Problem.** Store version 5 stored a lifetime that it worked out from a put's `expires_with` and its key, back through all re-keys. Two values of `expires_with` can give the same row, so no conversion can tell them apart.
Version 6's pass guessed. After `chats` had gone to `chats/v2`, and `note:` keys from `notes` to `chats`, a put of 2 s into `notes` ended a record of `chats` that was kept until erased.

**Rule.** A row is proven if just one `expires_with` gives its lifetime by version 5's rule, its key holds no thread's id, and today's rule leads to the same thread. Any other is set apart with its deadline. Its writes, those of the threads that cover it, and its export are refused until it is put again.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where the doubt is stored | In the name of a lifetime that the row has to itself. Snapshots, splits, backups and their notes carry that already. | A flag in the row needs a new form in each of those. |
| How a write finds doubts | One list for each owner, of which it reads up to 1,000 rows | A list for each namespace must follow every re-key and rollback. |
| Which rows are version 5's | Those that their lifetime does not list, since every put from floor 6 lists its row | Imports and re-keys change a row's times. |
| An open re-key | The pass marks the owners that need a change, and runs again after the re-key. Only those owners wait. | To halt the pass would stop the threads of all large owners for as long as the re-key is open. |
| A record that was re-keyed again | It must have fitted one thread under each former name too. If it is in a thread however an open re-key ends, it is set apart at once. | The first rule judged only the present name, so `chats/v2` to `talks` ended a doubt, even if it was rolled back. |
| How a user finds doubts | Every read marks them | A remembered refusal can name only a revision, and an export names one record for each try. |
| A write ahead of the pass | Passes if a look at up to 1,000 rows finds nothing to do | Version 6 predicted from the patterns which threads must wait, and missed some twice. |
| A backup ahead of the pass | It holds the terms of the unfinished pass, and its restore runs the pass by them. Without them a restore forgot the doubt of `chats/v2`, straight from floor 5 and through floor 6. A restore lists every row, so it judges all as version 5's, and may doubt one that was put since the raise. | To delay the backup would leave a cluster without one for as long as a re-key is open. To set rows apart in the backup would cut them from later evidence of their thread. |
| A backup from before the raise | Each part's own floor decides, and the evidence of a later raise bounds when floor 5 was left. That bound is late only in a cluster that was restored and has had imports, where it may doubt a few more rows. | The first rule went by the floor that the lost cluster had reached. A review restored a backup of floor 5, whose cluster had gone on to 6, and a put of 2 s ended a record that was kept until erased. |

**Measured.** `TestAfterTheRaiseAWriteMovesJustItsThreadOrIsRefused` makes random histories at floor 5, and then writes while the pass runs. In 300 histories, 2,811 writes passed and 162 met a doubt.
Its first form found two wrong moves that were none: a put that mends one record leaves the others in doubt. Nothing was timed.

**Limits.**

- Once version 6's pass has moved a row, only its time tells it from one that was put into that thread. The first rule ignored that, and in 35 of 2,000 histories through floor 6 a write moved the wrong records.
  Now a row from before that raise is in doubt if version 6 would have led another `expires_with` to the same thread, and none of the 2,000 does.
  A touch at floor 6 gives the row the time of a put, and neither a backup nor a file of floor 6 says when its cluster left floor 5. Those guesses stay unseen. To refuse them would be to refuse the same rows in clusters that never had floor 5.
- The rule doubts more than it must. After `chats` has gone to `chats/v2` at floor 5, it doubts every record of the thread `chats/v2`, also those put before the re-key. So it does for that thread's rows of floor 5 if the re-key came at floor 6, or is open at the raise.
