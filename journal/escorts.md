# Keeping a move whole

An erase is confirmed once the target has its note, and the put before it is not. So a restore or a repair could keep the one and lose the other, and a moved memory was gone under both names.
[Store version 7](bugs/a-restore-tears-a-batch.md) had such an erase wait for its increments, which failed whenever they did, and helped no repair.

| Option | Verdict |
|---|---|
| A repair replays the increments | It keeps more puts of a survivor that has lagged. But it needs a second, forward reader of changes, and tears whenever a restore does: increments that fail, are slow, have a gap or are off. Not built. |
| An erase waits for its increments, however long | A journal has one order, so one batch would stop all erases of its shard on a full target. Not built. |
| The puts go in an object of their own, behind the fence | Four more requests in a row, and either object can be there alone. Not built. |
| The shard stores the puts in the note | Erased bytes would stay in the journal on the nodes' disks for as long as the target is away. Not built. |
| **The leader adds the owner's latest records to the note as it ships it** | Built. One object holds both, and a restore and a repair read it anyway. |

These were argued, not measured.

## The rules

An **escort** is rows, and not changes: the live records that the owner has put or touched since 10 s and the lag before the erase. So it needs no backlog, any leader can make it, and it makes sense after a gap.

| Problem | Rule |
|---|---|
| Evidence has no fence. It can land late, reach a copy of the target, or outlast the retention. | The records are sealed. Their key lies behind the fence of the last backup that had begun, so they end with it, as increments do. Nodes read it for each such shipment, and keep none. |
| The writes in between are lost, and with them the end of an older revision | A record takes the place of all older ones of its name. |
| Notes stand in for lost writes | A record meets only those after its escort's time, and erases by its epoch. |
| A row may be ahead of the notes that are shipped | One of a later epoch or of later names stays behind. |
| A repaired or restored cluster's evidence speaks only for rows that it had | A restore takes no escort from the time that a repair has lost, and goes through a restored cluster only if that took them too. |
| That cluster may end such a record by its new source or thread, and the first version then restored the older one | An escort's record replaces the older ones even if it has ended. A restore that takes no escorts still lets no older record outlive those that an earlier restore took. |
| A busy owner would send the same records with each erase | The leader remembers how far each owner's have gone. |
| A step of a conversation needs those before it, and an imported line its evidence | [Neither goes](bugs/an-escort-spoiled-a-conversation.md). The erase waits for their increments. |
| An escort gives its thread a later deadline | A record that has left the thread [stays out of it](bugs/an-escort-extended-a-record-that-had-left-its-thread.md). |
| A large escort is slow to arrive | After 1.5 s the notes [go again](bugs/an-escort-stopped-erases-on-a-slow-link.md) with at most 4 KB, as do all until that upload ends. [Their runs have other names](bugs/overtaking-an-escort-stalled-erases-and-lost-a-move.md). |
| The key is damaged | The next shipment [replaces it](bugs/a-bad-key-of-escorts.md). |
| A full target keeps its last room for erases | Up to 4 KB may use it. Larger escorts stay behind. |

## Cost

An erase whose owner has just written waits for four requests in a row, where it waited for about eleven. The first after each backup also makes the key. With 30 ms to a mock of S3, its median was 0.13 s against 0.38 s in version 7, and 0.42 s at most.
An owner who put 32 MB in 15 s beside steady erases left 41 MB of notes, so a survivor that lags by 6 s could not be repaired.
Those records are at the target twice, or once with increments off. The leader reads them on its loop: at most 4,000 rows of an owner, and 10 MB. A repair is refused if it has missed over 15 MB of them.
After a gap, a restore may have an owner's later record without an earlier one.

## Left open

- An escort can [leave a hole in a thread](bugs/an-escort-leaves-a-hole-in-a-thread.md).
- A restore to an earlier time takes later erases and no later puts, as it is asked to.
- A full target gets no escort of over 4 KB. To send it would spend the room of other erases. Two failed writes make a target count as full, until its reserve is refilled.
- A put that came over 10 s or 2 MB before its erase is kept only by increments, which a repair does not read.
- A shard cannot read the rows that a split has just given away. After an outage, one move's record may be erased by a second move that the next shipment has.
- A restore between a repair and the patch that follows it lacks the escorts that the repair has taken.
