# ADK's state came back changed

**Seen.** A tester of the adapters saved a model with a field that was `None`. The field was gone, and validated as its default. Infinity became `None`.

**Cause.** The state was taken from the event's JSON, which leaves out `None`.

**Fix.** The state is written apart, by the function that ADK's own stores use. What JSON cannot hold is refused before anything is saved.

**Test.** `test_state_comes_back_as_it_was_saved`.
