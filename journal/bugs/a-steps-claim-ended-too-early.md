# A "no" still became "yes", after an update or a delete of runs

**Found by** a tester of the [fix for two languages](an-answer-went-to-another-languages-question.md). Python answered a subgraph's first question, and JavaScript later gave another answer to it.
It took `update_state` and a subgraph with `checkpointer=True`, or a `delete_for_runs` of the first of two runs that had answered.

**Cause.** The claim lies under one checkpoint of the root, and has one run's tag. An update makes a new checkpoint, but such a subgraph keeps its answers. A delete took the claim, and left the later run's work.

**Fix.** After updates, the answers that such subgraphs have saved since the step began count too. A later run saves a claim of its own if the first has another run's tag.

**Rejected.** To check as the subgraph is read: the root is claimed by then, so both languages would be refused. To carry every claim across an update: other steps begin anew there.

**Cost.** Two more reads for an answer after an update. One more put for each later answer to a step, if runs have ids.

**Tests:** the two in `saver-with-python.test.js` on what stays with its language.
