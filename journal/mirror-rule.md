# The mirror rule for imports

## The problem

Store version 4 judged a copy by its name, and then tried to tie together the names that a re-key at its source had given it: by
pedigrees, by notices to an owner's former names, by searching all the owner's copies for one whose times fit, and by notes for restores.
Each of those closed some histories. Eight rows of known issues still brought an erased or expired memory back, and four refused good files.
Six tests showed why no further case would help: two histories end in the same bytes in the shard and in the line, and the line must be saved in only one.
So a sound rule has to refuse some good lines, and the question was which.

## Options

These were first run in a model of three clusters, with an oracle that knows every put.

| Option | Result in the model |
|---|---|
| Version 4's rule | Files of version 3 with re-keys revived a memory in 45 of 490 histories, and 7% of good lines were refused. |
| A mark for each owner | A source can rename the owner. It revived in 6% of histories. |
| A mark for the whole cluster, for each series and source | No revival in 1.4 million histories, but for three in which the source itself held one memory under two names. |

The last is [the rule](../docs/reference/imports.md#the-mirror-rule). Version 4's code stays, frozen, for the entries that it logged.

## Who raises a mark

The first design had the gateway ask the control group for a mark, by a new verb, and a shard take a line once the backup target had it. Two things changed.

- **Every shard must have the mark first.** Otherwise one shard takes a line, its copy is erased, and a shard that lags takes the same memory under its owner's new name.
  So an order has two lists: the marks that count against lines, and the settled ones that let lines in. The price is that a shard which is down holds up a new series for all.
- **The shard asks, in its report.** Only the shard knows that a line would be taken, and a refused line must raise no mark, or it would block the series that came first.
  The raise to floor 5 and a restore have marks to add too, and use the same list. That needs no verb, no permission and no code in clients, which already retry `unavailable`.

Marks go to the target as notes of their own. As part of a shard's rules they would have begun an era each minute, and a restore takes each row through every era.

`--same-names` was to name a series, so that it could not be left in a script. But a pipe's series is drawn at random, and a daily file of version 3 meets the marks of all earlier days. It is a plain flag.

## The real shard under the oracle

`go test ./internal/store/shard -run TestTheMirrorRule -v -mirror-first 5000 -mirror-seeds 700` plays 4,900 histories of 200 steps on real shards, with real backups.
No line revived anything or was dropped in silence, and each first import was whole. Half of the histories give `--same-names` whenever that is true.

| Repeated imports from | Lines that had to stay out | Good lines refused | With `--same-names` |
|---|---|---|---|
| Version 4 or 5, without re-keys | 25,214 each | 0 of 2,083 | 2 of 2,200 |
| Version 5, with re-keys and restores | 15,968 | 9% | 2% |
| Three clusters of version 5 | 11,753 | 10% | 3% |
| Version 3 | 21,074 | 30% | 8% |
| Version 2 | 13,315 | 84% | 39% |
| Three clusters of any versions | 6,794 | 23% | 9% |

The test runs 40 seeds by default. Those catch three planted bugs: no mark is heeded, a restore loses the marks, and a series counts against itself.
Three others first show at seeds 107 to 360: only the exporter is marked, a derived line counts from its own put, and the upgrade sets no marks. Each of those has a story of its own.

## Wrong guesses

| Guess | What showed it |
|---|---|
| After a restore, early erases need count only against lines that are older than the restore, as in version 4. | Seed 407. The source derives a fact after the restore, from a copy whose import was lost, and the copy's name is then erased here. Now all erases since a line's put count in a restored cluster. |
| A line of version 2 may be skipped as expired if a policy ran in the time that a restore lost. | Seed 351 dropped a good line so. It has no times, so it is refused. |
| The limit of a source that holds one memory twice concerns only that memory. | Seed 288. What was made of it under one name outlives an erase of the other. The oracle and the docs now say so. |
| A field tagged `json:"-"` stays out of an export. | The released binary refused a file from floor 4: the gateway's own JSON writer took the tag for a name. No test had both binaries. Files of each release are test data now. |

## Against the released binaries

The released binaries of versions 1 to 4 and this one imported each other's files. Five stories brought an erased or expired memory back.

| Story | Cause | Fix |
|---|---|---|
| A copy came at floor 2 and was shortened there. After the upgrade the same file saved it again. | Such an import was a plain put. | The raise marks every source up to floor 3, if the shard has any owner. Evidence by name is missing too, so `--same-names` now also vouches that nothing came then. |
| A relay took a file of version 2, then this cluster's. It derived a fact, re-keyed, and sent that back after the source's erase. | "Any cluster" swallowed each later source, and a cluster founded after version 2 took it to mean others. | From floor 5 it swallows none. For relays below that, the raise marks the cluster itself, which only such paths meet. |
| The same with 17 sources. | The list collapsed into "any cluster". | A list that overflows stays full, and a derived line with one is refused. A pedigree that overflows keeps the cluster of the put; that was found by reading. |
| A rehearsal and its cluster each made a re-key, with one name and different patterns. | A layout was a count and a name. | It is a hash of all patterns. |
| Two old exports came through one pipe, with an erase between. | They were one series. | The command stops at a write that comes again with another name or a later `exported_at`. |

Joined exports cannot always be told. If a source below floor 4 renamed all owners, or touched all that it re-keyed, one export of two memories has the same bytes.
Splitting a file at gaps in `exported_at`, or where an owner recurs, would refuse sorted and filtered files and slow exports, which must import whole.

### How far a first import can be whole

A file of version 2 was refused after any other import. Its `record` is a hash of the exporter's id and the name, so it can be tried against each mark's cluster, and now meets only its own source's.
That leaves the blind spot that version 3's lines have anyway: a copy made between two other clusters below floor 3. To close that, every line without a pedigree would have to match every mark.

The other direction stays. To try a later source against a mark of version 2, the mark would have to keep a name, and marks outlive purges.
I guessed that a line with a pedigree could skip such marks. But a row that was put once at floor 2 gets a pedigree at floor 4.

The mark of a restore from below floor 5 stays too. Three narrowings were weighed.

| Narrowing | Why it is unsound |
|---|---|
| Only the sources in the backup | Imports since then are the ones that were lost. |
| No mark if the target shows no erase, policy or shortened deadline since the backup | The backup does not say whether its cluster had been restored, or began below floor 3. And an erase after the restore must cover a lost copy, as seed 407 showed. |
| Let first-named lines pass | The lost copy may have come from a later file, under its new name. |

### A flood

A confined key sent lines of ever new series and rising `exported_at` from 8 threads for 20 s, to `lethe dev` with 3 nodes, 24 shards and a directory as target, on three cores of a busy machine.
That drove about 23 rounds, and the target grew by 2 MB, which goes with the backups' retention. Another owner's puts all succeeded, with a median of 3.2 ms and a p99 of 41 ms, against 4.4 and 28 ms before. So rounds got no pacing of their own.

## Cost

Measured with `lethe dev`, three nodes and 12 shards on three cores, without a backup target, on a machine that others shared.

| | Version 4 | Version 5 |
|---|---|---|
| 50,000 lines of 500 owners into a new cluster, three runs in turn | 4.7, 4.6 and 4.5 s | 4.9, 3.9 and 3.7 s |
| One line of a new series, which waits for its mark | | 0.40 to 0.46 s |

## The rules at store version 7

> A line that would bring in content gets `conflict` if it was born no later than the mark of another series on its path.

Whatever has been here came in some series, and was born by that one's mark. So a line that passes is new, or has the name that it had here.
A first import from a source meets no mark, and is whole.

| Term | Meaning |
|---|---|
| Mark | The latest `exported_at` that was taken from a series, rounded up to the next minute |
| Birth | The earliest time at which the content can have been put. It is zero for a derived line, a line of version 2, and a line without a pedigree whose owner has had imports. |
| Pedigree | The part of `origin` that says when the content was put, and where it has been. What was last rewritten or imported below store floor 4 has none. |
| Path | The clusters that the content, or what it was made of, may have been in. A line of version 2 names none, but shows whether a given cluster exported it. Its own mark is on every path. |

One case needs no series. A line is **first-named** if it comes straight from the cluster where it was put, and its pedigree shows that no re-key has touched
its owner, its name or its ancestors. The marks of such lines do not count against each other.

### Series

| An export from | Is in one series with |
|---|---|
| Store floor 5 or later | All exports of that cluster, until its next re-key |
| An older floor | Only itself |

`lethe import` names an older file by a hash of its bytes, and a pipe at random. Give `--file NAME` to make the parts or edited copies of one export count as one file.
If an import fails part of the way, it prints the name that it used. A name is your word that its lines are of one export, so give each export another.
`lethe import` stops if a line shows that a second older export has begun in its input, as after `cat monday tuesday`. Import each by itself.

Over HTTP, give `file` in each request, and in Go `Line.File`. Without it, each request counts as a file of its own.

### Where marks come from

- A shard takes a line only once every shard has its mark, and the backup target too. So the first lines of a series wait, and so does
  a running export once a minute. They get `unavailable` for as long as any shard or the target is down.
- The raise to store floor 5 marks each cluster that any owner has had lines from, up to their last import. If the cluster began below floor 3, it marks every source up to the time when it left that floor.
- A restore keeps all marks. If its backup is from below floor 5, it marks every source up to the time of the restore, since such imports left no trace at the target.
- The mark of a confined key counts for other tenants too, since a source can rename any owner. From store floor 6, one from a file of version 2, which names no source, does not count against their first-named lines.
- The cluster keeps 128 marks, however many series come. Beyond that, the older half of the tenant with the most lose their series, and then their source. If over 128 tenants have marks, the older half count against all. New marks are ordered one round at a time,
  and a round costs each shard two log entries of at most 40 KB, and one note at the target.

### When a first import is not whole

A file imports whole into a cluster that has taken nothing from its source. In these cases the cluster cannot know that, so it refuses the lines that may be older.
`--same-names` tells it.

| Case | Why it cannot know |
|---|---|
| It began below store floor 3, and had memories at the raise to 5 | An import was a plain put then. |
| It was restored from a backup below floor 5, so take one after the raise | Imports since that backup left no trace at the target. Nor does such a backup say whether its cluster had been restored before, or began below floor 3. |
| An import of another series from that source waited for its mark, and gave up or ran at the same time | A mark is raised before any line is taken. |
| It has taken a file of version 1 or 2 | That file did not name its source, which may be the next file's. |
| The line's owner has had such a file elsewhere, and this cluster has any mark, or had memories at the raise to 5 | That source may be any cluster. Below floor 5 it also hid the owner's later sources, and this cluster may be one. |
| The line is derived, and its owner has had more than 14 sources | They are too many to list, so it may be made of this cluster's own memories. |

- Two older exports under one `file` are such a source. So are two in one input, up to the first line that shows it: a write of the first 16,384 lines
  that comes again. Without a pedigree, a write that was touched or whose owner was renamed looks like another, and one export could have had the same bytes.

### Threads

A thread has the deadline that was given last: by a put, a touch or an edited line here, or by a line from its source, as of its `renewed_at` or `updated_at`.
A later line moves the whole thread, and ends it if its deadline has passed. An earlier line takes the thread's deadline in place of its own. Only an end of the thread keeps lines out:

| The thread ended here by a deadline | Lines | Those that have been here | Others |
|---|---|---|---|
| That a write here gave | Put before that end | `changed` | `conflict` |
| That a line gave | Older than that line | `changed`, or `conflict` once a later file has brought the thread back | The same, unless that file shows that the thread never ended at its source |
