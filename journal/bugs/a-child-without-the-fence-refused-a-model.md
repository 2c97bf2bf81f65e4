# A child without its parent's fence refused a call that named a model

**Found by** the simulator, in seed 2627. It came with the fix that lets a shard say whether it takes models' names, and was never released.

**How it showed.** During the raise to floor 7, a search got `needs_floor`, where the release serves it without the name.

**Cause.** The parent had the fence, so the call took the name back. It was then sent on to a child that had yet to log the fence.

**Fix.** That refusal makes the call leave the name out again.

**Test.** `TestAChildThatLacksItsParentsFenceServesACallWithAModel`, and the seed.
