# A long message with many quotes is refused

**Found by** a tester of the adapters. It is open.

**Cause.** A piece holds JSON as a string, so quotes and backslashes are escaped twice. An append is one request, which may have 8 MiB.

**What a fix needs.** A denser form of pieces, which released packages would read wrongly. Only a store floor fences those, and each package would have to ask for that floor. Base64 would only move the limit from 4 to 6 MiB.
To send the pieces in several requests would keep the form, but readers skip a message that lacks a piece. It would then appear behind later messages, or be lost by a fault, where now the caller is told.

**Test.** `test_a_message_of_5_mb_may_be_all_quotes` is expected to fail.
