# `all` repeated a record that was re-keyed and rewritten

**How it showed.** A tester of the clients got 13 items for 10 records, when a re-key was committed during the walk and the records were then rewritten.

**Cause.** A walk may show a rewritten record twice. The clients knew the repeat by its revision, or by its name and `created_at`. Neither outlasts both changes.

**Fix.** A list gives a rewritten record's `first_revision`, which rows have kept since version 3. It takes a spare flag, and goes only to readers of version 4, so it needs no floor. The clients keep their other two marks for older nodes.

**Cost.** A rewritten record in a list is encoded anew, where its stored bytes were copied, and is a few bytes longer. This was not timed.

**Beside it.** At floor 2 every replica rehearses a batch's reads, and counts their bytes. A node of version 4 counted the record's own deadline too, so near the reply's limit it could have differed from an older one.
A rehearsal now has none of version 4's fields. This was found by reading.

**Tests.** `client.TestAllRepeatsNothingThatIsReKeyedAndRewritten`, and its like in both SDKs.
