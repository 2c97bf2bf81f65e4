# Beside a cut from the control group's leader, a removal or a repair never ended

**How it showed.** A tester of leadership dropped the control leader's packets to node X, of five nodes. Removing node 5 left a shard on `[3 4 5]` moving to `[2 1 4]` until the link returned.
With node 5 killed instead, two shards that had a leader and two live copies got no move at all.

**Cause.** The plan had X as down, since the leader's answers missed it, but X still voted and led. So its shards seemed to lack a majority, and its cuts did not count against a newcomer.
The control leader was chosen as one, for shards that X led.

**Fix.** The plan knows such a node as **aside**. No entry or message changes.

- Where a holder that is up reaches it, it counts towards the majority, and its cuts count, the one to the control leader too. A node that hears no one does not count.
- It keeps its place until any other holder that is down or leaving has been replaced.
- While its shard moves, the preferred leader is a holder that is up and stays, so the control leader can be the newcomer.

**What failed.** The majority and the change of leader were not enough. A newcomer must hear from a majority, so the control leader could not join a shard of X, a dead node and one other.

**Cost.** Such a shard may move twice, and change its leader during a move. X still takes no new replicas, so a removal needs three other nodes.

**Test.** `TestMovesEndBesideACutFromTheControlLeader` in `internal/node`. On real processes, with `--replace-after 10s`, the removal took 16 s, and the three repairs 16 to 18 s.
