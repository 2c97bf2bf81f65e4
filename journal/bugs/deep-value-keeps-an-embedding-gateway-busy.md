# A deep value kept a gateway that embeds busy

**Found by** a tester of load and input at the limits.

**How it showed.** One put of 8 MB and 9,000 levels cost a gateway 40 s of a core. It then blamed the embedding endpoint, with an error that invites a retry.

**Cause.** The gateway gathered a value's strings before anything had checked the value, by a recursion that costs depth × size.

**Fix.** A request with a value past its limits is not embedded, and gets `too_large`. The strings are gathered in one pass, which stops at the 8,000 bytes that the endpoint gets.

**Cost.** One more validation of each value that is embedded.

**Tests.** `TestAValuePastItsLimitsIsNotEmbedded` and `TestTheTextOfAValueIsItsStrings`, in `internal/edge/gateway`.
