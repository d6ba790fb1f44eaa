# `--rotate` reused a staged key

An independent test (a model) found it by reading. If `keys/` leaked while it held the staged key of an abandoned request, the rotation after
the leak registered that key.

**Cause.** The command kept an existing staged key, because a signed registration may name it. Overwriting it would lock the node out if that one were published.

**Fix.** The command refuses, as `member rotate-key` does. It names the file, and says how to request the same key or a new one.

**Test.** `TestRotationReusesNoStagedKey` fails without the check.

**Cost.** A script that repeats `--rotate` before the switch must omit the flag.
