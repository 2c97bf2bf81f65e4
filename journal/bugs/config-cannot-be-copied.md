# Importing the Python store made a runnable's config impossible to copy

**How it showed.** A tester of the clients found it. After `import lethe.langgraph`, `copy.deepcopy(config)` and pickling raised `TypeError` in every runnable of the process.

**Cause.** The config's callbacks [carry the run](guard-of-a-run.md), which holds a lock.

**Fix.** A deep copy shares the run, so it stays guarded. A pickled one begins a new run.

**Cost.** The guard does not follow a pickled config, as it never followed work into another process.

**Test.** `test_a_config_can_be_pickled_and_its_copy_keeps_the_run`.
