# The TypeScript package did not install, or load, as documented

**How it showed.** The page's URL, `#main::path:sdk/typescript`, failed with ENOENT. With `@langchain/langgraph-checkpoint` 1.0.0, which
`package.json` allowed, the store's module threw on import.

**Cause.** npm drops the path when it resolves a branch, and CI had a URL of its own with a full hash. `validateNamespace` is exported
from 1.1.6 on, and CI knew only the newest versions.

**Fix.** The page asks for a commit. The peers' bounds are 1.1.6, and the `@langchain/core` 1.1.48 that it needs. Python's extra names
`langchain-core`, which it imports.

**Cost.** Two more installs in CI.

**Test.** `.ci/install-sdks` takes both packages' URLs from their pages, and runs a guarded run on the oldest versions that each allows.
