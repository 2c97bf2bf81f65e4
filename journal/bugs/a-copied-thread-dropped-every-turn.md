# A thread that was copied from another saver dropped every turn

**Found by** a tester of LangGraph in both languages. A conversation was copied from `MemorySaver` by `list` and `put`. Each later `invoke` returned without an error, and ran no node.

**Cause.** That saver's versions are numbers, and ours are texts. LangGraph.js compares them with `>`, which makes the text `NaN`.

**Fix.** Both savers pad numbers to their own form as they open a head in a run, or one that already has a text. So threads that had stopped go on too. Their dropped turns got no answer, and get none now.
A head with only numbers reads back unchanged outside a run, as LangGraph's own tests of savers demand. It costs no request.

**Tests:** "a thread that was copied from another saver takes turns", and the one after it.
