# K11: incomplete bodies took a relay to 2 GiB

Found by an earlier independent check (a model). Measured again: 1,000 incomplete bodies of 4 MiB took a relay's peak resident memory to 2,027 MiB,
against a budget of 512 MiB.

**Cause.** `io.ReadAll` allocated 2.4 times the size of each body, and all of that became garbage at the eviction.

**Fix.** `ReadBody` reads into pooled chunks of 16 KiB, and joins them only for a complete body. Allocating `Content-Length` at once was
rejected, because a header alone would then cost 4 MiB. The same flood now peaks at 606 MiB (one run each). The gateway uses the same function,
and was not measured. Neither was a flood of complete bodies.

**Test.** `TestIncompleteBodiesLeaveLittleGarbage` failed before, with 1,000 MB allocated for 100 bodies.
