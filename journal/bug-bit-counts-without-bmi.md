# `clz` and `ctz` gave wrong results on processors without BMI

An independent test (a model) found it by running the register-pressure test with `GODEBUG=cpu.bmi1=off`. Virtual machines of type
x86-64-v2 lack BMI. Such a host would be convicted although honest, and a quorum of them would finalize a wrong result.

**Cause.** Without LZCNT and TZCNT, wazero 1.12.0 lowers both instructions to branches that its register allocator does not see
(`isa/amd64/machine.go`, `lowerClz` and `lowerCtz`). It infers LZCNT from BMI1, BMI2 and POPCNT, and TZCNT from BMI1. No other
lowering depends on the processor. It also emits POPCNT without testing for it, so a processor with only SSE4.1 would have faulted.

| Option | Verdict |
| --- | --- |
| Refuse processors without BMI | Sound, but stops every host on x86-64-v2 |
| Replace both instructions everywhere | Slower code for all, and it would move the [float errors](bug-wazero-registers.md) of engines 1 and 2, which depend on register allocation |
| Replace them only without BMI | Chosen. Other hosts get the same code as before, and fuel and the metered stack count the guest's instructions |

The replacement is the population count of a mask. POPCNT is now required; x86-64-v2 includes it.

| Modules with frequent bit counts that gave a wrong result | Before | After |
| --- | --- | --- |
| Without BMI2 | 8 of 60 | 0 of 300 |
| Without BMI1 | 10 of 60 | 0 of 300 |

**Test.** `TestResultsAreTheSameOnEveryProcessorClass` runs three comparisons with the interpreter in a process for each class, and failed
before the fix. The pinned hashes of engines 2 and 3 also passed with BMI disabled in the guest processes.

**Wrong guess.** The first generator shifted each operand, to reach the branch for zero, and found nothing in 10 modules. The one that
finds the error often passes a live local as the operand.

The replacement's speed was not measured. The float errors of engines 1 and 2 stay open.
