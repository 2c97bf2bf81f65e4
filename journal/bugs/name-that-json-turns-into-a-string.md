# JavaScript could save a memory by a Date or an ObjectId, and not read it

**How it showed.** A tester of the clients found it on real processes. A get or a list by such an owner, label or key threw `UnavailableError`, and blamed the gateway. The released package read it.

**Cause.** The check that a reply belongs to its request compared the reply's strings with the caller's objects.

**Fix.** It compares them with what was sent: a part of a name that is an object goes through JSON first.

**Cost.** A namespace is encoded once more for each operation. It was not timed.

**Test.** "a name may be made of what JSON turns into strings", in `client.test.js`.
