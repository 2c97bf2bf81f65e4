# Wrong templates passed beside a large owner

**Found by** the tester of [the smaller sample](large-owner-stops-the-check-of-templates.md), which caused it.

**How it showed.** An owner had 100 items, and 700,000 newer rows in other namespaces. Templates that miss the items passed their check, though the release refuses them.

**Cause.** After a second, the sample took an owner's 32 newest memories of any kind. A store's are mostly checkpoints, which say nothing about its templates.

**Fix.** It takes the newest under each template's first label, or for a saver under `checkpoints`. Nothing else can fit. A template that begins with an open label still takes the newest of all.

**Cost.** One small list for each first label, for owners who are sampled that way.

**Test.** `TestNewerMemoriesElsewhereHideNoneFromTheSample`, in `internal/edge/gateway`.
