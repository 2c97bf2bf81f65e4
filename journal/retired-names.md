# What a retired name means

## The problem

An erase by any name that a record has had must reach it, and must reach no other record. Nothing
stores a record's past names: they are worked out from the list of migrations. After a few of them a
name can be a true past name of one record and, at once, the new form of another record's retired name
(a *mixed* name, such as an old key in a new namespace).

## First rule, and how it failed on paper

One recursion over all migrations: a name that fits `to` means whatever its twin meant, and its own past
counts only if that leads nowhere.

1. **It erases the wrong user.** Commit `{id}` → `u:{id}`, then `{id}` → `acme:{id}`. A user who began as
   `acme:x` is now `acme:u:acme:x`, and nobody has held `acme:x` since. The rule takes `acme:x` as the new
   form of the retired `x`, so it erases that other user and leaves the right one.
2. **It mixes owners and rows.** A place comes from owner renames alone. Once case 1 is repaired, a claimed
   owner with a retired row would follow the row's past to another owner, in another shard.
3. **It is exponential.** It recurses on both the name and its twin, and k migrations of different labels
   give a record 2^k mixed aliases.

## Second guess: a name's own past always wins

This loses data. Commit `a` → `b`, rename all keys, then commit `c` → `a`. The old (`a`, `k`) has not
been given to any record, because (`c`, `k`) was retired by then. So it stays an alias, and erasing the
now live namespace `a` erases the records in `b`.

The opposite, that fitting `to` always claims a name, revives: after `notes/{id}` → `episodic/note:{id}`
and then `{id}` → `v2:{id}` everywhere, a record that began as (`notes`, `v2:y`) escapes an erase of `notes`.

## How a name is resolved (`internal/store/rekey/chain.go`)

- Owners and rows are resolved apart: the owner through owner renames alone, then the row, with the name
  that this owner had at each step. No name can lead out of its owner's place.
- A name reaches the last record that can have had it. A later migration **claims** it only by giving it
  to a live name, or by taking over its namespace.
- Only if no record that lives has had the name does a mixed name follow its twin. Mixed names are not
  aliases, so a record has at most one alias per migration.
- A name whose record was proved absent by a later collision check is `Gone`. A gone owner keeps its
  abandoned place, so its erases raise nobody else's epoch.

One cost remains: retirement is carried along. Committing a migration *from* names that are all retired
retires their new forms as well, until another migration claims them.

`Compile` refuses patterns under which no name is old (`acme:{id}` → `{id}`). Every existing row would be
a collision, and the operator would learn that only after all writes had been closed.

## Evidence

A model that follows actual records forward, with patterns done by regular expressions, agrees with
`Resolve`, `Aliases`, `Reach` and `Root` on 9,000 random chains of 3 to 12 migrations. Its one failure was
the model's own: it judged an owner's claim by one row's liveness.

`go test ./internal/store/rekey -bench History`, on a shared 2.8 GHz guest, with a 13-label name that *every*
migration rewrites:

| Migrations | Resolve a live name | Resolve the oldest name | Aliases |
|---|---|---|---|
| 0 | 10 ns | 10 ns | 55 ns |
| 1 | 0.8 µs | 2.4 µs | 1 µs |
| 100 | 0.1 ms | 0.16 ms | 2.2 ms |

Aliases is quadratic here because these patterns are mostly variables. Steps whose literal parts differ
are ruled out once, when the history is built.

## A list that came back empty

A black-box check found the runbook's own re-key, `notes/{id}` → `episodic/v2/note:{id}`, failing after a
rollback: the bad release listed `episodic/v2` and was told that there was nothing. A list was refused only if
*every* key of its namespace was retired, and here only the `note:` keys were. Refusing everyone would shut
out, for good, whoever keeps other keys there. So the refusal goes to callers at the migration's version, who
are known to look for those keys. After a commit the floor keeps the old callers out anyway.

## Store version 3: one meaning

The rule above says which record a *name* reaches, and store version 2 took it for namespaces too: an erase or a policy
covered every record with any alias in the namespace or below. Tests that crossed features broke that in five ways.
An erase of the live `prefs` destroyed `notes`, which had been `prefs/notes` for the length of a rolled-back re-key. An
erase or a policy on `chat` destroyed `facts`. A reused name made a receipt say `purged` while the record lived, and took
a policy from its records. A confined key erased another tenant. The model that agreed with the rule on 9,000 chains had
been given the same rule.

`docs/reference/names.md` has the new one. These were the choices.

| Question | Weighed | Chosen, and why |
|---|---|---|
| What a retired namespace covers | Every alias in it. That is wrong one step later: after `chat/facts` to `facts` and `chat` to `talk`, `chat` would still reach `facts`. | What a read showed in the last era in which it was live. A live namespace is the same rule with the present era, so an erase logs one number. |
| When a namespace is retired | When a list of it is refused. But that looks only at the most general key, and misses `notes/v2:{id}` leaving after every key had become `v2:{id}`. | Follow the most general names in it forward, until none is left. |
| Reused names | Tracking both meanings: for owners they lie in two shards. Refusing any overlap of patterns: after `{id}` to `acme:{id}` every other name is retired, so no owner could be renamed again. | The control group refuses patterns that plainly take retired names. The check pass finds the few records whose old name merely looks new. |
| Evidence | A flag for "live": an import across re-keys would again be judged by names that the record did not have then. A new field: it changes three stored forms. | The era is hashed into the scope. Version 2's hashes keep their meaning because they differ. |
| A policy on a live parent, when a re-key takes records out | Letting go: records outlive their deadline. Refusing the re-key: a policy that waits for the same floor as the commit slips through. Writing the cap into the rows: deleting the policy would not lift it. | The control group notes the number of commits when the policy is set, and it follows every later one. |
| A policy's cost | A cache by name, which distinct keys defeat. | Its records are worked out once, as prefixes of today's names. Patterns that prefixes cannot express are undone for each row. |
| Version 2's policies | Converting them at the fence. Nothing says whether one was set before or after a reuse, so either guess destroys or uncaps records. | They keep their meaning until they are set again. |
| Below floor 3 | Refusing every erase of a namespace that has lost a part, which would stop a working application. | The leader looks at the owner's rows, and refuses only if the two rules differ there. |

`go test ./internal/store/shard -run '^$' -bench UnderAPolicy` lists 100 rows under a policy. One run on a busy machine gave
0.15 ms after one re-key and 0.10 ms after 100, so the history is lost in the noise. On three real nodes, also busy, a text search of
400 rows took 0.7 ms at first and 1.7 ms after 100 re-keys and 50 policies, at the median of one run; store version 2 had gone from 0.3 to 11 ms.

## Names that no record can have

Two fresh seeds of the simulator, 2022967 and 2037117, returned records after an acknowledged erase of their retired namespace. The first
guess was the new caches; the traces showed that neither erase had covered anything. To tell whether a namespace is live, the store took
every name that a migration's pattern brings there as in use. But after `{id}` to `v2:{id}`, a move of `a` to `b` brings only `v2:` keys,
and once those leave, `b` is retired. The shard's model had missed it because it asks the same function what a namespace means.

Dropping such a name altogether would retire `b` while its `v2:` keys are there. So the store looks at what was in use where the name comes
from, and takes that through the migration. It remembers each answer, since moves to and fro would otherwise double the work at every step.
