# A copy could not mark its original on a full disk

**Found by.** It was on the list of known issues without a test.

**How it showed.** Once it had room, the original served again.

**Cause.** The mark was a new file with content.

**Fix.** On a full disk it is a hard link to the file `home`, which needs no block. A read-only original cannot be marked at all, so its copy now refuses to start, before it has changed anything.
That holds for a node with peers too: only the open store shows whether any are left, and opening it changes the copy.

**Tests.** `test_a_lone_node_serves_no_original_that_it_has_left_on_a_full_disk` and `test_a_lone_nodes_copy_serves_only_once_it_can_mark_its_original`.
