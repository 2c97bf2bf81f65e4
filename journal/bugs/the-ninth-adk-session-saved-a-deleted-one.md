# The ninth ADK session of a job saved what a deleted one had

**Found by** a tester of the connectors' fixes. A task read twelve sessions of a user and then another, which someone else deleted. Eight appends of its text were refused, and four were saved.

**Cause.** Only the first eight sessions that saved took on a later read, to bound the cost of a job over all of a user's sessions.

**Fix.** Each further one holds one record of that session, which goes with its delete. It is an event if there is one, since a head changes with each append.

**Cost.** A job over 500 sessions took 6.3 s of CPU and 169 MB, against 4.8 s and 133 MB (one run each). Each of a job's sessions, not only eight, can now be refused once over 200 later ones have gone.

**Left.** From the ninth on, the erase of another single record of that session, by its key, is not seen. To hold them all costs the square of the sessions times their events.

**Test.** `test_each_of_many_sessions_holds_one_that_a_job_reads_later`.
