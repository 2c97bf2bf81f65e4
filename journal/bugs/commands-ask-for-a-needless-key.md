# Two commands failed for a key that they did not need

**How it showed.** A tester who worked as an operator could not make a first key while `LETHE_API_KEY` held a lost cluster's, nor show a migration with a collision by an admin's key.

**Cause.** A key that is sent counts before the certificate. Naming the row takes `read`, and its failure failed the command.

**Fix.** With the nodes' certificate, `key create` tries again without a key that is refused. `migrate show` does without the name, and says what that takes.

**Test.** `TestCommandsTakeNoMoreOfAKeyThanTheyNeed`.
