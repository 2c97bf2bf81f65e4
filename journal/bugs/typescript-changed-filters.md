# TypeScript changed a filter with `undefined` or `NaN`

**Found by** the tester who recorded clients' requests.

**How it showed.** `{n: undefined}` selected everything, and `{n: NaN}` the nulls.

**Cause.** `JSON.stringify` drops the one and makes the other null. Only a request's top level was checked.

**Fix.** A filter with such a value is refused before it is sent.

**Test.** "a filter that JSON would change is refused", in `store.test.js`.
