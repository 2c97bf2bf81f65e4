# A gateway that was cut off called a new key wrong

**Who found it.** A tester of the clients.

**How it showed.** A key was made while one gateway reached no node. Each call with it got `unauthenticated` there, and the clients never tried the other gateway.

**Cause.** After a failed fetch of the keys, the gateway refused by its old copy.

**Fix.** It says `unavailable` then. A node that is itself cut off can still answer that fetch from an old copy.

**Cost.** Such a gateway says `unavailable` of a wrong key too.

**Test.** `TestAGatewayThatReachesNoNodeCallsNoKeyWrong`.
