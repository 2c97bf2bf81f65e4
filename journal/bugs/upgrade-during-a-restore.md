# A restore that version 2 began never ended

**How it showed.** The nodes were upgraded while it was `loading`. It stayed so for good, and said that its claim had ended.

**Cause.** Version 2 took no claim, and the new binary takes a target over only by one.

**Fix.** A restore whose plan has no claim takes it in the same write that takes the target over.

**Cost.** Such a restore is only as safe as version 2's were: it listened for the old cluster, but did not fence it before it read the evidence.

**Tests.** `TestARestoreThatStoreVersion2BeganTakesTheTarget` in `internal/store/shard`, and `TestARestoreTakesTheTargetOverByItsPlan` in `internal/control`.
