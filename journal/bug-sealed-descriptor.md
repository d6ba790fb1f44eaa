# The upgrade check missed a sealed descriptor

An independent test (a model) found it by reading. It was confirmed against mock validators, not on a running network.

**Cause.** The check compared new code with that of the current committee, the next committee and the registry. Between
the seal and the election, only the seal names the next epoch's code. If the registry had replaced that code by then,
the check accepted a module that loses the rows which the sealed code is about to write.

**Fix.** The check also reads the next epoch's seal. It costs two more reads of the ledger.

**Test.** `TestUpgradeCheckCoversSealedCodeThatTheRegistryHasReplaced` fails without the fix.
