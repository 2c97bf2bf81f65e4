# A "no" to a payment became "yes" when the language changed

**Found by** a tester of LangGraph in both languages. Python answered a subgraph's first question, and JavaScript gave the second answer to that first question too.
And after an `invoke(None)` in the other language, neither language took the answer to an open question.

**Cause.** Each language runs the other's unfinished step anew. The savers looked for the other's answer under the root's checkpoint, where LangGraph saves none with `durability="exit"` or for an answer by id.
They did not look at all in a rerun, which saved the other's answer again in its own form, or if the config named the checkpoint.

**Fix.** The first call with an answer claims the step for its language, with `if_revision` 0, so two first answers at once cannot both pass. The other language may then neither answer nor rerun it.
The claim is a record of writes that has none, so older savers read it, and prunes, copies and deletes treat it like any other.
Older savers claim nothing, so a saved answer counts too. The earliest decides, which also frees the threads that refused both languages.

**Rejected.** A claim by a rerun. A rerun is how the other language sees the question, and that must not take the step from the first.

**Cost.** One more request for a step's first answer.

**Tests:** `saver-with-python.test.js`: a subgraph's second answer, two first answers at once, and the rerun.
