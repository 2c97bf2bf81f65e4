# A `credential_process` without an argument, or with quotes, was refused

**Found by.** A tester of the connections to outside programs.

**How it showed.** It got "invalid credential process args", or "no such file or directory".

**Cause.** The S3 library splits the line at spaces, and wants two words.

**Fix.** Lethe reads the profile and runs the program itself. Other kinds of profile are still left to the library.

**Test.** `TestACredentialProcessIsSplitAsByAShell` and `test_a_credential_process_needs_no_argument`.
