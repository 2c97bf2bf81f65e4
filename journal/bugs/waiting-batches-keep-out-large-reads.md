# Batches that wait for the target keep large reads out of a gateway

**How it showed.** While the backup target was away, a flood of batches that read megabytes and erase got another owner's large reads `overloaded`.

**Cause,** by reading. Since [such batches take room for their replies](batches-pass-a-gateways-memory.md), each keeps it while its erase waits for the target. Reads need the same room, which is given out in no order.

**Still open, and without a test.** A second room for those batches was written, at the cost of another sixteenth of the memory.
Its test on real processes, with 64 callers, did not end within a minute either with the change or without. So neither its effect nor the gateway's peak is known, and it was left out.
