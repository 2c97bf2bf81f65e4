# A new connection inherited a closed one's hang-up

**How it showed.** While callers came and went, 9 of 19,945 new connections got no answer, and the idle node then used 6.9 cores. No fault was needed.

**Cause.** A worker collects epoll's events without the loop's lock, and then found their watches by the descriptor's number. In between, the old
connection could be closed and a new one take its number. The new port was told that its stream had ended. From then on a read that found
nothing tried again at once, for ever.

**Fix.** Each watch has a serial number, which travels in the event beside the descriptor, and an event with another is dropped. A read that finds
nothing no longer counts on a further one, whatever the events said. Either change alone ends the spin. After them, 0 of 83,063 connections went unanswered.

**Cost.** One comparison for each event.

**Tests.** `loop.TestAnEventDoesNotOutliveItsDescriptor`, `transport.TestAReadThatFindsNothingEndsWhateverTheEventsSaid`.
