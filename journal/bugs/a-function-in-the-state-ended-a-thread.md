# A function in the state ended a JavaScript thread

**Found by** a tester who followed public bug reports. A turn with `onProgress: () => {}` in its state was confirmed. Every later read threw `SyntaxError`.

**Cause.** JSON has no text for a function. LangGraph serializes a whole checkpoint, which only loses that field. The saver serializes each value alone, and stored the empty text.

**Fix.** Such a value is saved as `undefined`, which released savers can read. Both savers read an empty text likewise, so the threads that were stored with one open again. It costs no request.

**Test:** "a function in the state is left out", for this saver and an older one.
