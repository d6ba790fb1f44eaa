# core7-1: a running host neither reported nor repaired a damaged module

Found by an independent test (a model). After one flipped bit in `module.wasm`, a host still answered a probe, so a vote removed the only intact
holder. A wiped host could then fetch the module from nobody. Scoped reads and backups at the damaged host failed too.

**Cause.** Each read took the mismatch for absence, and told nobody. The module's state rested on its one read at the start.

**Fix.** A running module keeps its verified code. A failed read logs and counts the damage, rewrites the file and returns that copy. The node also
verifies these files before each statement, since a restart loses the copy. A rewrite that fails is logged, and tried again at the next read or statement.

**Test.** `TestDamagedFileOfARunningModuleIsRepaired` failed with the repair switched off. The first case of the tester's script passed in its one rerun.

**Cost.** One read and hash of each running module per statement. It was not measured.
