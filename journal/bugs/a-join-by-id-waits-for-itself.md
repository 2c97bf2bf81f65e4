# A join by id waits for itself

**Found by** a tester of the core, in a recorded run with changes of address. `8f6e57b7` and `623c70bf` have it too.

**How it showed.** One node of three lost its machine, and another rebooted. The first started on an empty disk at a new address, with `--join --id`, as the manual says.
It logged `cannot join the cluster yet` without end, and nothing was served. Without the reboot it joined.

**Cause.** A first join asks the control group's leader before the node listens. The rebooted voter waits for that node's answer, so there is no leader.

**Fix.** If the control group does not answer, a node with an id takes its cluster and members from any node's map, and starts as a member that has moved does. It tells the control group later.
Its directory remembers that the ticket was drawn for an empty store, so receipts still wait for the former disk.

**Test.** `test_a_node_takes_its_place_on_a_new_machine_beside_a_reboot`.

## Twins

**Found by** a tester of that fix. No release has it.

**How it showed.** Two processes took one id while the control group was down, or one did and the former machine came back. Both ran on as that node, without a word of it. With a control group the second is refused.

**Cause.** A node that announces itself late dropped each refusal. And two that announce themselves at once were both told yes, and never looked again.

**Fix.** It looks at the map for 10 s more, and stops if another process answers for its id. Any other refusal is logged.

**Test.** `test_of_two_that_take_one_place_without_a_control_group_one_stops`.
