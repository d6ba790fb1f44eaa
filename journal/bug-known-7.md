# known-7: a home failed after all genesis validators had rotated their node keys

Found by an independent test (a model). The addresses were unchanged, but `get` and `genesis refresh` timed out with "presented key=..., expected node_key=...".

**Cause.** A client pinned the node keys of its genesis file, and could learn new ones only over a pinned connection.

**Fix.** After all known validators have failed, a ledger client without a node key reads the registry from the same addresses without pinning. It accepts only a proof from
a block of the last minute. Nothing but public ledger queries goes over those connections. Saving entry points in the home would not have helped a home that is used rarely, or a program with only the genesis file.

**Test.** `TestClientFindsValidatorsThatHaveAllRotatedTheirNodeKeys` failed before.

**Rerun.** The reproduction script passed in its one run on the fixed build.

**Cost.** Each new process with such a file first tries the old keys. A new node still needs a refreshed genesis file, and so does a client once all addresses have changed.
