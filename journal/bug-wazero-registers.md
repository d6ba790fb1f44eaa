# wazero computed wrong results when it ran out of registers

An independent review (a model) pointed to https://github.com/wazero/wazero/issues/2516, which is open for the pinned v1.12.0, the
newest release. Its numbers fit a remainder that returns its dividend, on arm64 only. Our random expressions had no locals
and no calls, so they never ran out of registers.

A new generator keeps 128 locals live through calls, branches and loops, and compares the compiler with the interpreter. Under
qemu, 58 of its first 378 calls differed on arm64. To my surprise, a few differed on amd64 too: 5 of 600 functions. The causes
below come from shrinking those functions and reading wazero's source. None was shown with a Go module on a running network.

| Architecture | Instruction | Cause | Replacement |
| --- | --- | --- | --- |
| arm64 | Integer remainder | Two instructions write the result, and it is spilled only after the second | A division, a multiplication and a subtraction |
| amd64 | `copysign` | A temporary register is changed, spilled without that change, and loaded again | Integer masks |
| amd64 | `select` of floats, also in our canonicalization of NaNs | The conditional move does not count as a use of its destination | `select` of the bits |
| amd64 | `convert_i64_u` | Registers are allocated inside a branch that the allocator does not know. Suspected from two shrunk functions, not isolated | A signed conversion without a branch |

`select` names no type, so the rewriter now follows the types of operands. Fuel is unchanged.

The remainder is replaced on arm64 under every engine version: the wrong value came from an unwritten stack slot, and differed
from amd64's. The other replacements apply from engine version 3 on. Under versions 1 and 2, amd64 nodes of an earlier release
would compute the old result and disagree with upgraded ones. So a module now has separate native code for version 3, and
**the amd64 errors stay open under versions 1 and 2**.

Tests: `TestResultsSurviveRegisterPressure`, also in `make test-arm64`. On amd64 it passed once with 10,000 functions, and under qemu with 200.
`TestFloatResultsOfEngine2SurviveRegisterPressure` is expected to fail on amd64.

Cost: a runtime that moves to engine 3 compiles its module again, and runs two guest processes until the change. The speed of the
replacements was not measured. The allocator's fault is general, so other lowerings may have it; only a fix in wazero ends that.
