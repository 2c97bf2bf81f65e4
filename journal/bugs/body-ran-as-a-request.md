# The body of a request ran as a request

**Who found it.** A tester who held the code against public bug reports.

**How it showed.** A get in HTTP/1.0 with `Transfer-Encoding: chunked` had two replies. Its body was an erase, and was applied.

**Cause.** Go's parser drops that header in HTTP/1.0, and drops `Content-Length` beside it, before the server's check.

**Fix.** The server looks at the head itself. It refuses both kinds with 400, and closes the connection.

**Test.** `TestARequestThatCanBeFramedInTwoWaysIsRefused`.
