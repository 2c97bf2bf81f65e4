# An admin call was refused, and then took effect

**How it showed.** In seed 972, the start of a re-key got `conflict`. An earlier attempt at the same call, which the network had held up, then reached the next leader, of store version 2, and was applied.

**Cause.** A leader refuses some calls before it logs them, so nothing remembers the refusal under the call's id. The session took any refusal to hold for all its attempts.

**Fix.** Such a refusal says that it is not logged. While another attempt is in doubt, the session goes on until the call's time is up, and then reports `outcome_unknown` with the refusal as its cause.
The first fix missed the refusals for want of room, which the leader gives as it fills a command.

**Cost.** After a lost attempt, such a refusal takes the whole timeout, and the operator repeats the command.

**Tests.** `session.TestARefusalThatIsNotLoggedSettlesNoOtherAttempt` and `control.TestAFullViewFitsAFrame`.
