# TypeScript dropped options that it did not know

**Found by** a tester who followed the manual as a new user would.

**How it showed.** From JavaScript, `ifEpoch` among a put's options saved erased text again. `new Lethe([url])` and `new Lethe({ url })` erased in the cluster of `LETHE_ENDPOINT`.

**Cause.** Only the types knew the options' names.

**Fix.** The client, each call and `user` refuse an unknown name. The client takes a list of URLs.

**Cost.** A loop over each call's options.

**Test.** `sdk/typescript/test/options.test.js`.
