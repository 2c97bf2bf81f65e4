# The function of an outermost passthrough was unguarded

**Found by** a tester of the fixes.

**How it showed.** In Python, `RunnablePassthrough(func)` saved for an owner who was erased while `func` ran.

**Cause.** LangChain calls that function before the chain starts, or after it has ended.

**Fix.** The call begins a run, and binds the function to it.

**Tests.** `test_nor_can_the_function_of_an_outermost_passthrough`.
