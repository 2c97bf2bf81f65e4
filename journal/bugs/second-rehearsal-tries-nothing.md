# A second rehearsal passed and tried nothing

**How it showed.** A tester who worked as an operator repeated a restore, and got the old result. A `--backup` without its microseconds was refused as if the target were damaged.

**Cause.** A repeat follows the first restore. A time that names no backup was only a missing manifest.

**Fix.** The command fails if its rehearsal had finished before. The refusal of a time says to give it as listed. A real restore's repeat [may be a retry](restored-cluster-shows-old-as-new.md).

**Test.** `TestARehearsalThatTriesNothingSaysWhy`.
