# A Go client behind a slow link never recovered from an outage

**Found by** a run on real machines, where one of 70 went on failing calls for 140 s.

**Cause.** Its backlog queued on its own link for longer than a reply is valid, so each was read again. Lanes bound the calls to one node, and it had only a few for each.

**Fix.** While most replies come too late, short reads wait at one gate for the process. [The runs, and what failed first.](../after-an-outage.md#a-go-client-behind-a-slow-link)

**Cost.** Those reads ask for the longest validity, for which an erase then waits.

**Tests.** `TestAMachineWithASlowLinkRecoversFromAnOutage`, `TestAMachineThatAsksTooMuchStillFillsItsLinkWithValidReplies`
