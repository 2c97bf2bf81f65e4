# A restore undid confirmed changes of policies and templates

**How it showed.** A tester of the listed issues corrected a waiting policy from 5 s to 5 days, and lost the cluster at once. The restore had 5 s again, and the next floor ended the memory.

**Cause.** A restore takes these settings from the pulse, which left every 2 s. The call was answered from the log.

**Fix.** Such a call sends a pulse at once, and is answered when that has arrived (`controller/settings.go`). So is a raise of the certificate floor.
After 2 s without one, a policy's status says that it waits for the target, and the other calls get `outcome_unknown`.

**What failed first.** `outcome_unknown` for policies too. Callers follow a policy by repeating the call, and got no status during an outage.

**What remains.** Only [the leader's view of the target](a-leader-at-a-clone-confirms-settings.md) counts.

**Cost.** These calls take three more requests to the target, or 2 s while it is away.

**Tests.** `TestARestoreHasEachConfirmedChangeOfPoliciesAndTemplates`, `TestAChangeThatTheTargetLacksIsNotConfirmed`.
