# A former directory was believed by a member that had not met its replacement

**How it showed.** In the node tests' cluster, with one old disk. Node 3 moved to an empty directory and stopped, and node 4 joined its group.
While node 4 was down, nodes 1 and 3 confirmed a put and an erase. Node 3 then started on its former directory, and elected a leader with
node 4, though neither had the writes. The same happened if the new directory was itself a move's newcomer while one voter was down.

**Cause.** A node knew only the generations of the peers that had sent it mail. That was meant to be every member, since a rejoin waits for all.
But a newcomer waits only for a majority.

**Fix.** Mail also carries every generation that its sender has learned, until the receiver's process says that it has them. Whoever
learns of a roster thus knows as much as those who made it.

**Cost.** Three more bytes in each mail, and about 15 for each node of the cluster in the first mails between two processes. A store keeps
a row for every node, not only for its peers.

**Options that were weighed and not built.** A leader could name the members' generations in its answer to a newcomer, but that leaves the
second case open. Sending the whole table while two nodes' tables differ would repeat it on every link at each change.

**Test.** `TestFormerDirectoryLosesNoWriteBesideAStranger` in `internal/node`.
