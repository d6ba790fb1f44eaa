# operator2-10: a second `rotate-key` locked a member out

Found by an independent test (a model). Run twice before publishing, it replaced the only ballot that the registered key had signed.

**Cause.** The command works offline, and assumed that the home's key was the registered one.

**Fix.** It refuses while an earlier rotation's retired key exists, which the operator deletes after publishing. A rotation that was
interrupted reuses its successor key, since its ballot may exist.

**Test.** `TestSecondRotationKeepsTheUnpublishedBallot` fails without the check.

**Cost.** An operator who kept a retired key in the home must move it first.
