# Callers without a key took a process past its memory

**How it showed.** With `--memory-mb 256`, 1,000 unfinished heads of 12,500 short lines took a gateway to 1,110 MiB, and 3,900 half-sent frames of 64 KiB took a node to 563.

**Cause.** All of the memory was divided into connections of 64 KiB, and anything up to 64 KiB needed no share. But one connection could hold a frame, a read buffer
and TLS's buffers, or a megabyte of parsed header lines.

**Fix.** Only 4 KiB of an unfinished request are free. A larger frame or body, and a read buffer that grows, take a share. The gateway weighs a head by its lines as it
is read, above TLS (`head.go`). A handshake may have 16 KiB. What cannot be weighed, such as TLS's own buffers, is paid for by fewer connections.
The report's cases now peak at 173, 183 and 46 MiB.

**What failed.** Weighing a head only before the next read let the server parse the 4 KiB in its buffer first. Crowds with 3,900 bytes of lines still took 432 and 524 MiB.
So the server gets 32 lines at a time.

**Cost.** By default 3,276 connections with TLS, and 10,922 at a gateway without, in place of 16,384. During a flood, a request of 4 to 64 KiB can get `overloaded`. Speed was not measured.

**Tests.** `TestShortHeaderLinesTakeNoGatewayPastItsMemory`, `TestHalfSentFramesTakeNoNodePastItsMemory` and `TestNoCrowdOfStalledCallersTakesAProcessPastItsMemory`, in `internal/verify/faults`.
