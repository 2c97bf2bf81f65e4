# The cluster knows its owner templates

**Problem.** A template decides which label of a LangGraph namespace is the owner, and so the shard. It was a setting of each store or gateway.
After a change from `memories/{owner}` to `memories/{any}/{owner}`, a get found nothing and raised no error.

**Decision.** From store floor 7 the control group keeps the lists of templates that are in use. A store or a gateway has its list checked at first use.
It is refused if a known list places some namespace otherwise, until the operator allows it or forgets the other.

- **Whole lists are compared,** since the first template that fits wins. `memories/{owner}` may gain `{owner}` behind it, but not before it.
  For each pair of templates one namespace decides: the shortest that fits both, with no label spelled out that need not be.
  On 20,000 random pairs of lists that agrees with trying every namespace.
- **Gateways judge by a copy,** which they fetch every 5 s. A known list costs no call to the control group, so a new process serves while that is down.
  A new list is logged once, and the log compares it again, since two may race.
- **A saver's list is a kind of its own.** Ids split at `/` are compared as namespaces are. A function stores an id as it is, so it is the rival of every template.
- **A confined key registers for its own owners,** which the log takes from the key. At first such keys only checked, and a cluster that had no others learned nothing.
  Two lists meet only if one's owners include the other's. So a tenant cannot refuse another tenant, nor any list that is known. It can get a *new* list for all owners refused until the
  operator allows it, and must: that list would miss the tenant's items. A gateway registers its own list before any tenant's. Tenants have their own room, and each a 128th of it.
  A review renamed a tenant's prefix, and a key for the new one then registered other templates in silence. So the start of a re-key now copies a prefix's lists to the prefix that it leads to. They stay after a rollback, until `forget`.
- **A new list is also held against the data.** A stored namespace shows where its owner stood, by the label `{owner}` or by the owner's parts. The gateway reads the namespaces of 200 owners with the caller's key.
- **The lists travel in the target's pulse,** as waiting policies do, since no shard knows them.

| Option, by reasoning | Why not |
|---|---|
| After a miss, try each other label as the owner | It sends every miss to owners such as `memories`, on one shard. A search that finds some items hides the rest as before. |
| Send the templates with each call | Every call would pay for a setting that seldom changes. |
| Serve a new list unchecked while the control group is down | Its puts would land where the other stores do not look. Waiting costs only time. |
| Check again on a timer | A store that still runs would register a list that the operator has just forgotten. |
| After a raise, refuse every list until the operator names it | Every short-lived process of every upgraded cluster would fail at the raise, though hardly any has changed its templates. |
| Read all owners, and not a sample | A first call would cost all the data. |
| Keep the lists out of backups, since stores register again | It was built first. After a restore a changed list was taken on trust, and of two allowed apps the second would be refused. |

**Limits.** No cluster records templates below floor 7, whose log version 6 must be able to apply. The sample is whole for up to 200 owners of up to 1,000 namespaces, and a key that is confined to a prefix cannot list owners.
So what is left is to raise the floor before a change.

A change from one function to another cannot be refused. A function is the program's code, and shows itself only by its answers. A saver that asks for the thread `t` of `bo`, where `t` was saved for `ana`,
sends what a right saver sends for bo's own new thread `t`, and finds the same. Only an index of ids across owners could tell, which would also refuse two tenants that use the same id. The docs state that limit.

An independent review agreed, after weighing two more checks. A saver could call its function on a sample of stored ids, and compare the owners. But a second app's ids fail that too, as does a function that looks up the present caller,
and a function has no name under which the operator could allow it. A hash of its code would give it one, but changes with each edit and each Python, and misses a change in what it looks up.

Lists are compared, and not the namespaces in use:
an app with `{owner}` is refused beside one with `memories/{owner}`, although no user may be called `memories`. One `allow` settles that.
The simulator has no LangGraph layer, so tests on real processes cover the rule, and two planted bugs check those tests.
