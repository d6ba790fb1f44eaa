# clients8-3: repeating a keyed file related it to another file

Found by an independent test (a model). Two files shared one `--state`. The first, whose lines all had keys, was repeated, and then gained a line that
equalled one of the second. `--resume` printed the second file's outcome instead of refusing.

**Cause.** An unchanged file got its series from its lines without keys, and without any it got the run's newest.

**Fix.** It keeps the series of its own entry. A keyed file whose entry has none starts one.

**Test.** `TestRepeatedFileKeepsItsSeries` failed before. The tester's script passed in its one rerun.

**Cost.** None is known.
