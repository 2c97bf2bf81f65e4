# A removed node was restarted for ever

**How it showed.** A removed node exited with 1, also at each new start. The systemd unit restarts on every code but 0 and 2, every 2 s.

**Cause.** Being barred was an error like any other.

**Fix.** It exits with 2. Systemd itself was not run.

**Cost.** None.

**Test.** `TestSystemdDoesNotRestartARemovedNode`, in `cmd/lethe`.
