# `lethe policy delete --wait` deleted a policy that was set afterwards

**How it showed.** A policy that was set while the command waited was accepted, and then gone.

**Cause.** The command polled by repeating the delete.

**Fix.** It sends the delete once, and watches the status, which lists unfinished deletes as `deleting_policies`.

**Cost.** With a gateway or a control leader of an older release, `--wait` ends with an error, and the delete goes on.

**Not taken.** Repeating the call under one id would work only for as long as that id is remembered, and a shard can be down for longer.

**Tests.** `TestADeleteThatWaitsIsSentOnce` in `cmd/lethe`, `control.TestTheStatusShowsADeleteUntilEveryShardHasIt`.
