# Closing an HTTP connection

**Problem.** A client that had pipelined 200 requests saw a reset. The gateway closes a connection after a request that may be 5 s old, and when it stops.
A socket that is closed with input unread is reset, and the kernel then drops what it has not yet sent. So answers to writes that had been applied were lost.

| Option | Why not |
|---|---|
| Keep the connection, and refuse the later requests | Nothing shows where the late ones end, since some may still be with the client. It also does nothing for a gateway that stops. |
| Sleep before closing, as `net/http` does after some errors | A slow reader outlasts any fixed time. |
| Always wait for the client to close | An idle client that does not watch its socket would delay every restart. |
| Stop sending, and discard input until all is acknowledged and the client is quiet | Chosen. It lasts a minute at most, the connection keeps its place in the gateway's ration meanwhile, and an idle one waits 10 ms. |

A client that is cut off to make room for others is still reset.
