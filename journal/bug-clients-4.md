# clients-4: the TypeScript client signed a Buffer

Found by an independent test (a model). A `Buffer` in `args` was signed as `{"type":"Buffer",...}`, which used up the idempotency key. By reading, an invalid `Date` became `null`.

**Cause.** The encoder called `toJSON` before it checked the type.

**Fix.** It ignores `toJSON` of a typed array, and throws a `TypeError` for an invalid `Date`.

**Test.** "toJSON does not hide a Buffer or an invalid Date" failed before.

**Rerun.** The reproduction script passed in its one run on the fixed build.

**Cost.** A program that passed a `Buffer` or an invalid `Date` now gets a `TypeError`.
