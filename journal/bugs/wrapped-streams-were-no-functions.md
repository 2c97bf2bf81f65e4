# Importing the store broke mocks and subclasses of any runnable

**Found by** a tester of the guard's fixes. After the import, `mock.patch.object(Model, "stream", autospec=True)` lost its `self`, pickle refused the method, and pydantic refused a class with `stream = Other.stream`.

**Cause.** The wrap of a generator method is an object, since it must run code at the call. Those libraries ask whether it is a function.

**Fix.** It gives `FunctionType` as its `__class__`, hands all other attributes on to the method, and is pickled by name.

A loop that shut down also closed an unfinished stream and its wrap at once, and logged "asynchronous generator is already running". It now knows only of the wrap.

**Tests:** `test_a_wrapped_stream_passes_for_a_function` and `test_a_loop_closes_unfinished_streams_once_and_without_an_error`.
