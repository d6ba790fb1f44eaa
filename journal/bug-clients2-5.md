# clients2-5: 409 for an unused key

Found by an independent test (a model). After the key `"k1"`, with literal quotation marks, another call under `k1` got 409.

**Cause.** The gateway looks for a record that format version 1 stored with quotation marks, and took any record that it found there.

**Fix.** It takes that record only if it has no key window, or belongs to the same call. Under engine version 1 no record has a key window,
so there the two keys still collide, which refuses a call but executes none twice.

**Test.** `TestKeyInQuotationMarksIsAnotherKey` failed without it.

**Rerun.** The reproduction script passed in its one run on the fixed build.

**Cost.** None is known.
