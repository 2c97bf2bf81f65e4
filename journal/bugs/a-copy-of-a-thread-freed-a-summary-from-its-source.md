# A copy of a thread freed a summary from its source

**Found by** a tester of the clients. A program kept a derived memory below a saver's thread. Its copy by `copy_thread` outlived the erase of the source. A value that was no object failed the copy.

**Cause.** The copy put every record below the thread again, with only its value.

**Fix.** It copies only the heads, and what they lead to.

**Cost.** A program must copy its own memories below a thread itself.

**Test:** `test_a_copy_frees_no_memory_from_its_source`.
