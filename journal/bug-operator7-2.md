# operator7-2: `node update` copied another directory's addresses (fixed)

Found by an independent test (a model).

**Symptom.** A leaked operator key had published a pending registration. The member's next request had its own keys and the thief's addresses, which applied at once.

**Cause.** Since [operator-3](bug-operator-3.md), the command started from any pending registration. It had always started from a current one with foreign keys.

**Fix.** It starts from the pending registration only if the directory holds all its keys, and otherwise says that it replaces it. If the directory holds no key of the
current registration either, flags must give every setting.

**Test.** `TestNodeUpdateCopiesNoAddressOfAnotherDirectory`. [A new operator key now cancels that registration](bug-verify-ledger2-4.md), so the case was rerun on real processes without that step.

**Cost.** A directory with none of the registered keys needs two more flags.
