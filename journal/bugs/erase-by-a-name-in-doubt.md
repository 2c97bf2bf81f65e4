# After some re-keys an erase missed its memories, or destroyed others

**How it showed.** `notes` went to `archive`, and a re-key of `users/{u}/prefs` to `{u}/prefs` was rolled back. An erase of `notes` then got a `purged` receipt,
and `archive` lived on. Other histories destroyed bystanders. An erase of `trial:ana`'s `chat` missed what had left it since that owner's name was retired, and at
store floor 2 an undone re-key made an erase miss.

**Cause.** The log infers from example names whether a namespace is retired. An example can show that a name is live, but never that none is. The simulator's
checker reasons in the same way, so its seeds passed.

**Fix.** The log applies as before, and a leader logs an erase only with a proof. Patterns show that it takes nothing else: a namespace is live by one name that is, and retired
by prefix areas that leave no name out. The owner's rows show that it leaves nothing which the name may also mean. Otherwise the answer is `conflict`, with the namespace to use.
A re-key that may bring names into an emptied namespace is refused too, but safety does not rest on that.

**Cost.** After a cluster's first re-key, each erase makes a trip off the loop. In the oracle's histories, which are far odder than real ones, about 0.2% of erases by live names
and 4% by retired names are refused, the log's own refusals included; after re-keys that version 2 accepted, 0.8% and 10%.

**What failed.** Refusing every overlap at a re-key's start cannot work: `notes` to `notes/v1` retires `notes/v2`, and `{id}` to `acme:{id}` every other owner.
The first oracle gave no verdict where an owner's name had returned to use. It now follows the present holder through each of their names.
Two of 100,000 histories then showed that the proof went by the last time that an owner's retired name was live, though the namespace was retired by then.

**Tests.** `shard.TestErasesAndPoliciesMeanWhatTheDocsSay` is the oracle: concrete records, derived ones and sealed owners, through up to six random re-keys.
`internal/store/shard/proof_test.go` has the cases above.
