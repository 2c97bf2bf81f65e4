# Requests went by a guess at the store floor

**How it showed.** A tester of mixed versions listed the owners with the prefix `acme:` during a rolling restart, and got those of `globex:` too.
A tester of re-keys and search put embeddings just after the raise to 7 had ended. For up to 2.4 s they were saved without their model's name.

**Cause.** The prefix travels in a field that version 6 decodes and ignores, and only a new node asked `Request.Needs`. The model's name was dropped by the floor that the last lease had come with.

**Fix.** One rule in the session, through which every request goes. A request that needs more than the floor known to be reached waits for a fresh answer from the control group. Calls share that question.
If the floor is still too low, it gets `needs_floor` without being sent. A model's name went the same way at first, and [now goes by the shard's fence](models-need-the-control-group.md).

**What failed first.** The simulator found an owner who was closed and could not be reopened, since a shard has its fence before the raise ends. A reopening, which no old node can decode, now goes to its shard at once.

**Not chosen.** Sending the name, and dropping it after a refusal. Version 6 calls it `invalid_request`, on any replica, so an evicted node that has not heard of the raise would have had it dropped.

**Cost.** Only at floor 6: the refusal is `unavailable` while the control group has no leader.

**Tests.** `TestNoRequestLeavesBeforeTheFloorThatItNeeds`, `TestACallKeepsItsModelFromTheMomentOfTheRaise`.
