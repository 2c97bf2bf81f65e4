# TypeScript changed a filter with `undefined` or `NaN`

**Found by** the tester who recorded clients' requests.

**How it showed.** `{n: undefined}` selected everything, and `{n: NaN}` the nulls.

**Cause.** `JSON.stringify` drops the one and makes the other null. Only a request's top level was checked.

**Fix.** A filter with such a value is refused before it is sent.
A tester of that fix found that a `RegExp`, a `Map`, a `Promise` and a hole in a list still passed, and that an object with `toJSON` could be refused.
The check now goes by what `toJSON` gives, and takes only the kinds that JSON keeps.

**Test.** "a filter that JSON would change is refused", in `store.test.js`.
