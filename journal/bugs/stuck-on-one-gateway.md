# A client stayed for ever on a gateway that could not serve it

**How it showed.** With two endpoints, of which the first had an untrusted certificate or was a proxy that answered 404, 0 of 10 calls
were served. So it was on a gateway that said `below_floor` during a drain, while the other still held a lease.

**Cause.** The clients knew two kinds of failure, passing and final, and moved on only after the first.

**Fix.** A third kind belongs to the gateway. The call rules that one out and goes on, and ends once it has ruled out all.

**Cost.** A client that really is below the floor asks each gateway once. If one of them is down, it waits for that one until its timeout.

**Not taken.** Moving on after `unauthenticated`: the key is the request's, and would go to every address.

**Test.** `test_a_gateway_that_cannot_serve_is_left`, and its twin in TypeScript.
