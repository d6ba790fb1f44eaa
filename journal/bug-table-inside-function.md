# The upgrade check missed a table that a function declares

Found by an independent test (a model) of the fix for [K3](bug-K3.md). A project with the SDK of protocol 1 called `NewTable` inside a function. Its table was empty
at the check, so a rename passed, and a row written before the activation was read as 0.

**Cause.** A derived schema has only the tables that exist at the module's start, and stored rows cannot stand in for an empty table.

**Fix.** No schema is derived from a project whose source names `NewTable` inside a function.

**Test.** `TestNoSchemaIsDerivedIfAFunctionDeclaresATable` failed before the fix.

**Cost.** Such a project is upgraded only with `--allow-data-loss`, after a comparison by hand. The check reads the project's directory, so it misses a
table that a function of another Go module declares.
