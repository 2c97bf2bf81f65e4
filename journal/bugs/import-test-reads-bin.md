# `go test ./...` failed where CI had run

**How it showed.** After `.ci/run`, `TestImportsPointUpTheTable` named Go files that CI had unpacked under `bin/`.

**Cause.** The test walked the whole checkout, and left out only the folders that somebody had thought of.

**Fix.** It walks the three folders that hold the module's packages. That cost nothing.

**Test.** The same one, in a checkout with any Go file under `bin/`.
