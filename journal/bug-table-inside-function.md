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

**Still open.** A module of 50018ec's SDK with such a table, empty at the check and written before the activation, still passes: neither its schema
nor its rows show the table. `TestUpgradeCoversAnUndeclaredTableThatIsEmptyAtTheCheck` is expected to fail.
