# With TLS, one wrong clock kept the cluster down

**How it showed.** Three nodes lost power, and one came back with its clock three days behind its certificate. It exited, and the others waited for its answer to their rejoin.

**Cause.** Certificates were judged by the machine's clock, at the start and in each handshake. A node needs its peers to learn that this clock is wrong.

**Fix.** `internal/io/certs/judge.go`. A node judges dates by its last agreed time. Before its first, a handshake checks only the chain and the role. A peer whose dates fail by the
machine's clock then gets through only the mail of clocks, addresses and rejoining, and no call. Each such connection is judged again at the first agreed time, in both directions.
A node that has started with an expired certificate exits at that time, or when a peer refuses it and its own clock concurs.

Gateways, clients and the join had the same fault. They now ignore the first date of a certificate that the cluster's authority has signed, which covers a clock that is behind.
A member whose clock is past the last date skips its announcement, since its mail carries its address.

**Cost.** A node without an agreed time takes that mail from the holder of a node certificate that has [only just expired](expired-certificate-before-a-time.md).

**What is left.** A gateway, a client or a first join whose clock is past the last date is refused, with that cause. Its only other source of time is the node that it is checking, so it
could not tell a wrong clock from an expired certificate. That changes no answer, and other gateways serve.

**An option that was weighed and not built.** To hold back all other mail until there is an agreed time, even if the dates hold by the machine's clock. Of three nodes, let one be down and
one restart with a clock that is a minute off. That one gets no agreed time, but the leader keeps its own from its samples, and serves only if the other takes its entries.

**Tests.** `clock_test.go` and `judge_test.go` in `internal/io/certs`, and `TestAPeerWhoseCertificateIsUndatedOnlyHelpsToRejoin` in `internal/node`.

**Found by.** The check of the promises of `0a752e6`.
