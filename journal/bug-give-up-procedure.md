# The procedure for giving up lost rounds destroyed a runtime's state

Found by an independent test (a model). After a rollback, docs/validators.md told operators to empty `data/` on every host
that had seen the lost rounds. That was every host, so even writes from before the snapshot were gone.

## Cause

The page assumed that hosts could fetch the state at the validators' round. A host cannot undo rounds, so only an older
backup or disk has that state. The page also omitted compute nodes that had seen only the lost blocks.

## Fix

The procedure states that condition, starts with an offline backup, moves directories aside instead of emptying them, and
covers `highest-block-v1.*` and intact validators. No code changed, so there is no new test.

## Reruns

The tester's script, changed to the new steps, reads the old value and finalizes a write: once with lost rounds and an older backup,
and once with only lost blocks. Neither run had an intact validator or a second runtime.

**Cost.** The procedure needs disk space for a backup and for the directories that it keeps.
