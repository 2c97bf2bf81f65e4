# An escort leaves a hole in a thread

**Found by** a tester of the fixes to escorts. **It is open.**

**How it showed.** An OpenAI Agents session saved a tool's call, and 14 s later its output. The user erased another memory. After a repair the session had the output without the call, and the SDK's runner gave that to the model.
We expect OpenAI's API to refuse each such turn, but have not tried it. Store version 7 had neither item.
ADK drops such an output itself, but its session had the later event's state without the earlier one's.

**Cause.** An [escort](../escorts.md) has only the last seconds. [The saver's records stay out](an-escort-spoiled-a-conversation.md), but a handle's threads were thought to bear gaps.

| Way not taken | Why not |
|---|---|
| Leave these threads out too | A repair then loses a compacted thread, which is worse. |
| The session hides an output that lacks its call | It cannot see into encrypted items, a history that was cut on purpose must come back as it is, and a compaction would leave the hidden text stored. |

**Test.** `TestARepairKeepsNoToolsOutputWithoutItsCall`.
