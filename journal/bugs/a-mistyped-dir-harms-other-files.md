# A node on a mistyped directory deleted a stranger's files

**Found by** a tester who held a record of requests against the promises.

**How it showed.** The folder `store` held `000001.log`, `000007.sst` and `home`, and a start deleted or overwrote them. A node also started on another cluster's directory, though `--peers` had other ids.

**Cause.** A start took any folder for a store, and compared only the node's own id.

**Fix.** It refuses a folder with such names, unless that has a readable `home` or a file that only a store has. It also refuses a store whose map lacks one of the ids in `--peers`. Fewer ids pass, since an operator may have left out a retired founder. Nothing in the flags tells two clusters with the same ids apart.

**Test.** `TestAStartLeavesAStrangersFilesAlone` and `TestANodeRefusesTheDirectoryOfAClusterWithOtherFounders`.
