# The savers took releases of LangGraph that they fail with

**Found by** a tester of the code against its dependencies, and a tester of LangGraph in both languages.
With LangGraph 1.1.10, importing the saver took the config from nested graphs that did not use it. With LangGraph.js 1.4.21, an erase during a run ended the process, and an export lacked its messages.
With 1.4.18, an update dropped a parallel node's message or guessed its node, and a call from a named checkpoint was refused.

**Cause.** Neither package named an oldest LangGraph, and CI ran graphs only on the newest.

**Fix.** The savers refuse a LangGraph below 1.3.3 and a LangGraph.js below 1.5.3. Python checks before it wraps any graph. `.ci/sdks` runs the savers' tests on both.
Python's extra still allows older ones, since the store works with those.

**What failed first.** Before 1.3.2 the tests cannot load, since they need a `TranscriptChannel`. With 1.3.2, two runs on one such thread conflict. LangGraph.js 1.5.0 and 1.5.2 were not tried.

**Cost.** A program with the saver and an older LangGraph must upgrade that, though much of the saver worked with 1.2.4.

**Tests:** `test_bounds.py`, `support.test.js`, and the last four of `saver-histories.test.js`.
