# `submit ../FILE` below a linked directory executed a file twice

Found by an independent test (a model); 50018ec has it too. In a directory entered through a link, `submit ../calls.jsonl --new` put its state beside
the link. The same command with the real path then executed the file again.

**Cause.** `filepath.Abs` removes `..` together with the name before it, but the kernel follows the link first.

**Fix.** The file's directory and `--state` are resolved without that cleaning. So are `--home`, which could name another home with other keys, and the directory of a runtime project.

**Test.** `TestPathThatLeavesALinkedDirectoryNamesTheSameFile` and `TestHomePathLeavesALinkedDirectoryAsTheKernelDoes` failed before the fix.

**Second find.** Another independent test (a model) repeated a `--new` command of 50018ec with the fixed binary, which missed the state beside the link
and executed the file again. `submit` now uses that directory if only it holds this version of the file. `TestRunWithItsStateBesideALinkIsNotStartedAgain` failed before.

**Cost.** To continue such a run with a changed file or another path, name its directory with `--state`.
