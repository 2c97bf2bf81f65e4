# A page of another origin renewed a memory

**How it showed.** On a gateway without keys, an image whose address was `/store/items?…&refresh_ttl=true` lengthened a memory's life.

**Cause.** Go's check of origins lets every GET pass, and this one can write.

**Fix.** That route is checked as a POST is, whatever its method.

A browser marks an image's request with `Sec-Fetch-Site` only over HTTPS or on loopback. Elsewhere the gateway goes by what a page cannot change:
a `User-Agent` that begins with `Mozilla/`, beside an `Accept-Language`. Such a GET may renew only with a key, a `Lethe-Process` header or a `Referer` of the
gateway's own origin. A foreign page can send none of these.

**Cost.** A program that sends both of a browser's headers, and no key, must add `Lethe-Process`.

**Not chosen.** The `User-Agent` alone would refuse PowerShell. To ask every caller for a header would refuse curl and the stock clients.

**Tests.** `TestAPageOfAnotherOriginRenewsNoMemory` and `TestAPageOfAnotherOriginRenewsNoMemoryOverPlainHTTP` in `internal/edge/gateway`.
