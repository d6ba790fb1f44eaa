# verify-keys-4: a host that could not rewrite its damaged module counted as a copy

Found by an independent test (a model), as the rest of [core7-1](bug-core7-1.md). A vote removed the intact holder, and a restart then lost the copy in memory.

**Cause.** A failed repair was only logged.

**Fix.** The host is unready, and omits the runtime from its statements, until a repair succeeds.

**Test.** `TestModuleIsNoCopyWhileItsRepairFails` failed before. The tester's script now ends at its vote, which is refused.

**Cost.** The next attempt comes with the next read or statement, which can take two epochs. Damage after a host's last statement stays unnoticed until then too.
