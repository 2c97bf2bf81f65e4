# A checkpoint lost its later turns in another saver

**Found by** a tester who read the code against its dependencies.

**How it showed.** After a checkpoint was put into `InMemorySaver`, turns succeeded there and changed nothing.

**Cause.** Versions compare as text. Ours had 10 digits and theirs 32, so each of theirs was lower.

**Fix.** New versions have 32 digits, and stored ones are padded as they are read.

**Cost.** A few bytes in each head.

**Test.** `test_a_checkpoint_goes_on_in_another_saver` in `sdk/python/tests/test_saver_rules.py`, and `test_its_checkpoint_goes_on_in_another_saver`.
