# A field that moved into a nested struct became zero

Found by an independent test (a model); 50018ec has it too. `runtime upgrade` accepted `{units, location: {site}}` as
`{location: {site, units}}`, and `Get` returned 0 for a stored 20607.

**Cause.** The check took a removal for a possible rename only beside an addition in the same object.

**Fix.** It now pairs removals and additions over the whole row type, in the check of schemas and in that of rows.

**Test.** The cases "moved inward" and "moved outward" of `TestSchemasAndRowsShowTheSameLosses`; the test failed before the fix.

**Cost.** An upgrade that removes one field and adds an unrelated one at another depth needs a migration, or two upgrades.
