# The upgrade check missed empty tables, and a reused name brought back old values

Both were documented limits, which an independent review (a model) listed as bugs.

If the running code had no schema, only its stored rows were checked. They show no empty table, no null or empty nested value,
and nothing that is written before the activation. No check of rows can, so the command now needs the running code's project
as `--earlier-module`. It builds the project, compares the hash, and derives its types as it did for a new project with that SDK.
It still reads every row, since that SDK lets a method declare a table.

A field that was removed stays in its rows, and declaring its name again showed those values in place of zero. The same held
for the whole type of a migration that was dropped. The [check](bug-runtimes-1.md) now refuses both if a row can be affected.
Undoing a removal is a real use, so `--restore-fields` accepts them without turning off the rest of the check.

Tests: `TestUpgradeCheckCoversCodeWhoseSchemaNoHostReports` on an empty table, `TestFieldIsRestoredOnlyOnRequest` and
`TestUpgradeIsCheckedForEveryReachableRow`. The case "removal reverted" of `TestReusedNameOfARetainedFieldIsChecked` now expects a
refusal, and `TestRenamedFieldKeepsItsTotalsUnderLoad` passes the new flag. There was no reproduction script.

Cost: a module without a schema whose Go project is lost, or that is in another language, is replaced only with `--allow-data-loss`.
