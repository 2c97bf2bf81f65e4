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
- **Only a key that can save for all owners registers.** Otherwise one tenant could lock the others out. A gateway registers its own list as itself.
- **The lists travel in the target's pulse,** as waiting policies do, since no shard knows them.

| Option, by reasoning | Why not |
|---|---|
| After a miss, try each other label as the owner | It sends every miss to owners such as `memories`, on one shard. A search that finds some items hides the rest as before. |
| Send the templates with each call | Every call would pay for a setting that seldom changes. |
| Serve a new list unchecked while the control group is down | Its puts would land where the other stores do not look. Waiting costs only time. |
| Check again on a timer | A store that still runs would register a list that the operator has just forgotten. |
| Keep the lists out of backups, since stores register again | It was built first. After a restore a changed list was taken on trust, and of two allowed apps the second would be refused. |

**Limits.** No cluster recorded templates below floor 7, so the first list is taken on trust. Lists are compared, and not the namespaces in use:
an app with `{owner}` is refused beside one with `memories/{owner}`, although no user may be called `memories`. One `allow` settles that.
The simulator has no LangGraph layer, so tests on real processes cover the rule, and two planted bugs check those tests.
