# verify-last-1: a shared keyed line related two files

Found by an independent test (a model), as the rest of [verify-keys-3](bug-verify-keys-3.md). A renamed file joined a newer one with the same keyed lines, and
a line that it gained later took that file's outcome.

**Cause.** That fix guessed the series from the keyed lines, which unrelated files may share.

**Fix.** A file under a new name that shares only keyed lines starts its own series.

**Test.** `TestSharedKeyedLineRelatesNoFiles` failed before. The tester's script passed in its one rerun.

**Cost.** If that file later regains a keyless line of its earlier versions, `--resume` refuses it.
