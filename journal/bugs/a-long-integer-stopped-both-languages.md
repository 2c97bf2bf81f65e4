# A 64-bit id stopped both languages, or was taken for its neighbour

**Found by** a tester of the fixes for two languages. With such an id anywhere in its messages, JavaScript claimed a subgraph's step and could not save it, and Python got `ConflictError`.
Under `durability: "exit"`, a step took the first job from a queue whose ids round to one number, and Python saw the last one gone.
And a subgraph that ended beside a waiting node emptied the sets in Python's messages.

**Cause.** JavaScript refused every rounded integer in a write or a subgraph's input, even an unchanged one. It matched items that read alike by their order.
A resumed step takes a subgraph's messages from the JSON of its write, and those no longer equalled Python's.

**Fix.** JSON can hold any integer, so JavaScript writes the digits that it has read, and notes them again when it reads them back. It throws only if the run has read two that round alike.
An unchanged object keeps the bytes that it was loaded from. A message that is just what its JSON loads as counts as unchanged.

**Rejected.** To restore digits only in unchanged objects. A step that approves an order changes it, and would still stop both languages.

**Cost.** A search for 16 digits in each item of JSON that is loaded. A number from elsewhere that rounds like one of Python's is saved as that one; JavaScript cannot tell them apart.

**Still open.** With two ids that round alike, JavaScript still claims a step that it cannot save. `Python takes the answer that JavaScript could not save` is expected to fail.

**Tests:** those on integers in `saver-with-python.test.js`, and `so does a subgraph that has ended beside a node that waits`.
