# Below store floor 3, importing a file again revived memories

**How it showed.** At floor 2, a second import of a file brought back a memory that had been erased before an owner's rename, ended by a
touch, or hidden by a policy. One that was imported at floor 2 and then expired also came back at floor 3.

**Cause.** The command line took a free name and epoch 0 for proof that a line had never been here, and the gateway kept version 2's rule for
a put with `origin`. A deadline leaves neither trace, and neither path left the evidence that floor 3 relies on.

**Fix.** Both paths are deleted. Below floor 3 a copy gets `needs_floor`; lines that are new writes still go as puts.

**Cost.** A cluster at floor 2 takes no export until its floor is raised.

**Test.** `TestBelowTheFloorOnlyNewWritesAreSaved`.
