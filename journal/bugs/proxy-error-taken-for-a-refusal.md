# A proxy's error passed for a gateway's refusal

**How it showed.** A put applied, and a proxy answered 502 with `{"error": {"code": "BadGateway", "message": ...}}`. Python, TypeScript and
the command line raised a plain error, which means "not applied". A client with two gateways also stayed for ever on a proxy that answered 404 in that form.

**Cause.** Any body of that shape counted as a refusal, so that a newer gateway's codes would get through.

**Fix.** A code that the client does not know is judged by its status, as a reply without one is: a 5xx leaves a write in doubt, and any other
moves the call to the next gateway. The libraries' error keeps the code.

**Cost.** A refusal with a newer code is asked of each gateway once.

**Tests.** `test_a_proxys_json_does_not_say_that_a_write_failed`, `test_a_gateway_that_cannot_serve_is_left`, their twins in TypeScript, and
`remote.TestAProxysJSONLeavesAWriteInDoubt`.
