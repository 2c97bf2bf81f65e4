# Long guards took a gateway past its memory

**Found by** a tester of load and input at the limits.

**How it showed.** Four callers sent guards with 2,700 reads of 1,000 empty ancestors each. All were refused, but a gateway of 256 MB took up to 380 MB.

**Cause.** The decoder bounded each list, but not their sum. A request was charged its bytes, while each `{}` becomes over 100 bytes in its three forms.

**Fix.** The decoder stops at a request's 262,144 items. The gateway charges a request for each object that it may have, before it decodes any.

**Cost.** A large body whose values have many objects is charged for those too, by at most 33 MB, so fewer such bodies are in hand at once.

**Test.** `TestABodysNamesAreBoundedAndChargedTogether`, in `internal/edge/gateway`.
