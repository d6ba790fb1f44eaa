# The upgrade check missed a table that a function declares

Found by an independent test (a model) of the fix for [K3](bug-K3.md). A project with the SDK of protocol 1 called `NewTable` inside a function. Its table was empty
at the check, so a rename passed, and a row written before the activation was read as 0.

**Cause.** A derived schema has only the tables that exist at the module's start, and stored rows cannot stand in for an empty table.

**Fix.** No schema is derived from a project whose source names `NewTable` inside a function.

**Test.** `TestNoSchemaIsDerivedIfAFunctionDeclaresATable` failed before the fix.

**Cost.** Such a project is upgraded only with `--allow-data-loss`, after a comparison by hand. The check reads the project's directory, so it misses a
table that a function of another Go module declares.

## Second attempt

Another independent test (a model) broke that fix twice. The function could be in another package of the project. And the SDK of 50018ec
also accepted `NewTable` in a transaction, although its documentation requires package level; there even existing rows went unchecked.

The source check now covers the whole Go module. `NewTable` panics in a transaction, so a new module stores no row that its schema
lacks. The upgrade check reads the rows under each prefix that only the new schema declares. The case `declare` of `TestHostileGuest` failed without the
panic. `TestRowsOfATableThatNoEarlierSchemaDeclaresAreChecked` covers the selection of those prefixes, but not the command.

**Cost.** An upgrade that adds a table needs an account that may read it.

## Third attempt

A module of 50018ec's SDK with such a table, empty at the check and written before the activation, still passed: neither its schema nor its rows show the table.

**Fix.** Only the source can show it. A schema now counts as complete if it ends with a newline, which the new SDK writes, or if its project passes the source
check. A new JSON member was no option, because hosts of 50018ec take such a schema for malformed. If an earlier schema may be incomplete, the new one must be
complete and add no table. The source check now reads exactly the packages of the build, also those of other Go modules, and refuses `NewTable` as a value.

**Tests.** `TestUpgradeCoversAnUndeclaredTableThatIsEmptyAtTheCheck`, which was expected to fail before, and `TestSchemaOfAnEarlierSDKIsCompleteOnlyByItsSource`.

**Cost.** The first upgrade of such a module needs `--earlier-module` if it adds a table. A project that calls `NewTable` in a helper function, even
only at its start, then needs `--allow-data-loss`. New code that no longer uses an undeclared table is accepted; the rows stay in the state.

On a network of 50018ec, the earlier command enacted such a rename. The new one refused it, and accepted a new table for a project without such a function.

Another independent test (a model) showed the same wrong value on 061be3c for a table with rows, in a project that keeps the SDK of 50018ec.
Its script passes on 5d63278, which refuses that upgrade.

## Fourth attempt (verify-losses-3)

An independent test (a model) gave the function's table the prefix of a package-level one. The upgrade added no prefix, passed, and 20607 read as 0.
An incomplete schema now vouches for no table at all, so every first upgrade of such a module needs `--earlier-module`.
`TestUpgradeCoversAnUndeclaredTableThatIsEmptyAtTheCheck` has that case, and failed before.
The tester's script failed before the fix, and passed in its one rerun.

## Fifth attempt

A model that read the fourth fix saw that it still accepted a new module without any table. That module drops the function's table: the rows stay
stored, but no method reads them. A module that keeps some tables was already refused.

An incomplete schema now refuses every new module. `TestModuleWithoutTablesMayDropAnUndeclaredTable` failed before, and replaces an assertion of
the opposite. An upgrade between two modules without tables now needs `--earlier-module` too.
