# TypeScript rounded large integers

**Who found it.** A tester of the known issues.

**How it showed.** A program read a value, added a field and saved it. The id 1234567890123456789 became 1234567890123456800.

**Cause.** `JSON.parse` has only doubles.

**Fix.** An integer that a number would print otherwise is read as a `bigint`, and a `bigint` is written as a number. All that a JavaScript program has saved as a number still reads as one. Fractions are still doubles.

**Cost.** Each reply is searched for a run of 16 digits, and one that has such a run is gone through twice.

**Test.** "no integer is rounded on its way in or out".
