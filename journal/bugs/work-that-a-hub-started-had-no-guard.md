# Work that a hub or a config factory started had no guard

**Found by** a tester of the listed limits. A cleared memory came back through gevent's `link`, its pool of threads, and a binding's `config_factories`.

**Cause.** The first two come with an empty context and call no hook, so they counted as outside any run. The factories run before any chain starts.

**Fix.** A call to the store from a scheduler's greenlet that no hook has announced belongs to every run that is under way. Its reads go to all of them, and its puts must pass all their guards. That needs no patch of gevent or eventlet.
A binding with factories begins its run as it merges its config, as one with a message history does.

**Rejected.** The same rule for every call outside a run. Threads and tasks already carry their run, so a call from one that has none is known to be new work. A settings page could then not save while an old turn is under way.
A graph that such work calls stays a new run. Under eventlet each request would otherwise inherit the start of the oldest, for ever.

**Cost.** Such a put is refused while any run from before its owner's erase is under way in the process.

**Tests:** `test_a_greenlet_that_a_run_spawns_brings_no_erased_item_back`, `test_work_that_gevents_hub_starts_cannot_save_the_input_of_a_cleared_run` and `test_a_run_begins_before_its_config_factories`. For eventlet, see [its own entry](eventlet-was-held-to-strangers-runs.md).
