# Concurrent TypeScript calls did not name why the registry was unavailable

The report of this bug is lost, so this describes what its test shows. It may be clients2-2 or clients2-6, which were found by an independent test (a model).
If several calls waited for one refresh of the registry, only the last to time out named the cause, such as clock skew.

**Cause.** The others ended with their own abort reason.

**Fix.** The refresh records its last failure, and every caller reports that.

**Test.** "each call that shares a refresh of the registry names its last failure" failed before.

**Cost.** None is known.
