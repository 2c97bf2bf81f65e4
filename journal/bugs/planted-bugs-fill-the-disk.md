# The planted bugs filled CI's disk

**Found by** CI, which refused a submission with "no space left on device".

**Cause.** Each of over 500 mutants was built into the user's Go cache, about 14 GB in a run. Go trims that cache only after five days.

**Fix.** A long run has a cache of its own, with the clean builds. Each mutant builds in a fork of it, made of hard links, which is removed with the mutant.

**Not taken.** An empty cache for each mutant would build all dependencies 500 times. Emptying one cache between waves would leave cores idle behind each wave's slowest bug.

**Cost.** One cold build in each run.

**Test.** `TestAMutantsBuildStaysOutOfTheSharedCache`.
