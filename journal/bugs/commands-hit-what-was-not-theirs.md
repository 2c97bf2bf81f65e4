# Commands that cannot be undone hit what was not theirs

A tester who worked as an operator found the first three. The rest came from reading the other commands.

| How it showed | Cause | Fix |
|---|---|---|
| With `LETHE_PEERS` of one cluster, `declare-lost --endpoint` of another barred the first one's node | Peers came before the endpoint, wherever each was from | A flag that names a cluster on the command line clears any from the environment that would outrank it |
| `node discard --force` deleted any folder named `store` | It checked only that name | It needs a commit log, a segment or the node's own record of damage, and refuses a folder with any file that no store has |
| With `ca.crt` moved away, `lethe certs` overwrote `ca.key` | It looked only for `ca.crt` | A new authority is made only where it overwrites nothing |
| A `--nodes` or `--join` from the environment outranked a typed `--endpoint` or `--peers`, and an empty `--nodes` fell back to the endpoint | As the first | As the first; the empty flag is refused |
| `discard` removed only the link to a store, and left files that no erase would reach | `RemoveAll` follows no link | It deletes the files, and keeps a link or a mount. It refuses a link to the store of another node's directory. |

**Cost.** A stray file in `store` must be moved before a discard. A first `lethe certs` that was interrupted between its first two files needs an empty directory.

**Tests.** `TestTheCommandLineNamesTheCluster`, `TestDiscardDeletesOnlyAStore`, `TestDiscardFollowsALinkToTheStore`, `TestARenewalMakesNoNewAuthority`.
