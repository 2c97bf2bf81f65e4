# A closing or a namespace's erase that a repair has kept applies twice

**Found by** a tester of the fix for [forgotten idempotency keys](a-repair-forgets-the-keys-of-what-it-keeps.md).

**How it showed.** After a repair, the retry of an owner's erase that closes, which is the default, took a put that was confirmed after the owner's reopening. The retry of a namespace's erase took a later put too.

**Cause.** The leader's check hashed an operation's namespace and key as a scope. But a closing is asked for in the key, and a namespace's note has its era there. So only clearings and erases of keys were recognised.

**Fix.** The check makes each kind's scope as its note has it (`store/shard/lost_keys.go`). A closing is also refused if it would only close an open owner, and no erase of a closed owner is.

**Cost.** A note does not say whether it closed. So for 10 minutes, a new closing under a key is refused after a missed clearing too. `lethe erase --owners -` sends no key, and the refusal says so.

**Tests.** `TestTheRetryOfAClosingThatARepairHasKeptEndsNoLaterReopening`, `TestTheRetryOfAKeptEraseOfAReKeyedNamespaceTakesNoLaterPut`.
