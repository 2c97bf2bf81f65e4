# A start with the clocks ahead

## Problem

A start with a wrong clock looks just like one after a long stop. It [ended the memories and deleted their backup](bugs/start-with-a-clock-ahead.md).

## Options

| Option | Outcome |
|---|---|
| Refuse to start after a long gap, until a flag accepts it | Every true long stop would need an operator. |
| Count every retention in lease time | Each short stop and each election would then break the dates of receipts. |
| Keep the last backup from before a long gap for one retention of lease time | Chosen. A gap below a quarter of the retention leaves that backup about as much anyway. |

## Restoring it

To keep the backup was not enough. Reading the restore showed three more obstacles.

| Obstacle | Now |
|---|---|
| A pulse from the future passed for a running cluster. | Such a pulse counts only if it changes. |
| One erase under the wrong clock had the restore refused, since its own clocks seemed behind. | The pulse lists the recent leaps. If [those since the backup](bugs/undoing-a-leap-revived-expired-memories.md) explain the distance, and the operator names a backup from before, later evidence counts as of the present. |
| The new cluster named its backups after the last wrong date, and took no scheduled one until then. | It deletes those that are dated ahead. No restore could use them any more. |

The first version only capped the times of the notes. But a restore assigns an erase to the names of its time, so one after a re-key would have missed its record. A note now keeps its excess over the cap, for the order.

## Cost

After a true long stop, or a late restore, erased bytes stay at the target for one more retention, and receipts say so. The control group saves its backups' state every 15 s.
The cluster that ran ahead still takes no writes: its logged time cannot go back without reviving what it has shown as expired.
