# clients8-1: a finished file continued an older, killed run

Found by an independent test (a model). A file was killed in one run and finished in a second, which a later `--new` deleted. Repeating the unchanged
file executed 298 of its 300 lines again, and exited with 0. No release had it.

**Cause.** Only the choice of a run by its lines refused a deleted newer run. The choices by the file's version and within `--state` fell through to the older run.

**Fix.** Both now count the directory's deleted runs.

**Test.** `TestOlderRunDoesNotStandInForADeletedOne` failed before. The tester's script passed in its one rerun.

**Cost.** The older run can no longer be finished with that file.
