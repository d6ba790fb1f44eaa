# A validator could not rejoin after two others had rotated their node keys

Found by an independent test (a model). With the fourth validator down, the chain halted although three were running. The
returning validator pinned the node keys that it knew, and refused the other two's connections for the same reason.

A validator now fetches the registry without pinning a key, both during its survey and while it gets no blocks. The request is
anonymous and the answer is proved. It saves the proved keys as entry points. The survey itself still pins them, because an answer
without a block proves nothing.

`TestValidatorRejoinsAfterTheOthersHaveRotatedTheirNodeKeys` failed with the fix disabled. The original script passed in one of one runs.

A validator whose peers have changed their addresses too still needs one that it can reach.

**Cost.** A validator that gets no blocks sends extra requests for the registry.
