# A page of another origin renewed a memory

**How it showed.** On a gateway without keys, an image whose address was `/store/items?…&refresh_ttl=true` lengthened a memory's life.

**Cause.** Go's check of origins lets every GET pass, and this one can write.

**Fix.** That route is checked as a POST is, whatever its method.

**Cost.** None.

**Still open.** A browser marks an image's request with `Sec-Fetch-Site` only over HTTPS or on loopback, so a gateway elsewhere still needs keys
(`TestAPageOfAnotherOriginRenewsNoMemoryOverPlainHTTP`, expected to fail). To refuse by `User-Agent` would also refuse the programs that send a browser's.

**Test.** `TestAPageOfAnotherOriginRenewsNoMemory` in `internal/edge/gateway`.
