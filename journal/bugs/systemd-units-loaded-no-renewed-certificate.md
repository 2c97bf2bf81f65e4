# Under the shipped units, no renewed certificate was loaded

**Found by** a tester who followed the manual as a new user.

**How it showed.** Renewed files in `/etc/lethe/node` were never seen, though the command, the status and the alert all say that no restart is needed.

**Cause.** The units passed certificates by `LoadCredential=`, which systemd copies once, at the start.

**Fix.** `--tls` names the directory itself, and the install guide gives that to the unit's user. The gateway's unit therefore has a lasting user in place of a dynamic one.

**Not checked.** No real systemd ran the units.

**Test.** `TestTheUnitsReadTheCertificatesThatAreRenewed`.
