# The certificate floor went with the pulse

**How it showed.** A tester of [the first fix](a-restore-forgot-the-certificate-floor.md) raised the floor, ran the earlier release for some seconds, and restored the cluster.
The barred certificate made an admin key. It also did after the pulse was deleted.

**Cause.** The floor was only in the pulse, which every leader overwrites, and which a restore can do without.

**Fix.** It also has an object of its own, which older binaries pass over. A restore takes the highest floor of the pulse and of all the target's clusters.

**Cost.** One more read for each pulse of a cluster that has a floor.

**Test.** `TestTheCertificateFloorOutlastsThePulse`.
