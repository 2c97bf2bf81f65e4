# A witness vouched for a directory that its node had left

**How it showed.** Node 3 caught up on an empty directory, or on another machine, and helped to confirm a put and an erase. It was then
started on its former directory, whose witness still agreed with it. With a node that had been down it elected a leader: the put was lost,
and the erased record returned. That was 4 of 4 runs on real processes, with nothing in any log.

**Cause.** A witness shows only that its own directory has not gone back. It cannot know that the id has run elsewhere.

**Fix.** At the root, generations (`internal/node/generation.go`). A store begins one at each start without its witness. Peers sync it before
they answer its rejoin, and every mail names those of both its ends. A store that another has outranked is refused, and rejoins without a restart.

Peers of an older binary skip that letter, so the node also does what it can alone. A machine remembers which directory an id and address last
ran from, and a node with `--join` voids its witness if the map has another ticket for its id.

**Cost.** About 30 bytes in each mail between nodes. A rejoin waits for one sync at each peer, so a peer whose disk hangs now holds it up.
A second small file beside each witness.

**Options that failed.**

| Option | Why not |
|---|---|
| Random generations, and a peer takes the one that asks to rejoin | A former directory may have one replica that is still rejoining. Its question would make the whole store current. Hence ranks. |
| A released store draws an ordinary generation at its upgrade | A former directory that is upgraded later would outrank its replacement. It has rank zero, which replaces nothing. |
| Name only the sender's generation, and answer a superseded one | The leader's heartbeat, meant for the other directory, came first, and Raft panicked at a commit beyond its log. A harsh seed found that. |

**Tests.** `internal/node/generation_test.go`, `internal/io/server/former_test.go`, and a quarter of the simulator's harsh seeds.
