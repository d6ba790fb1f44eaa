# history4-1: a compiling guest outlived its node

Found by an independent test (a model). A compute node was killed and its `data/` emptied. Its guest process then created `data/modules` again, and
every start refused that directory for lacking `identity.toml`.

**Cause.** A guest noticed its node's exit only when it read a request, which it does not while it compiles.

**Fix.** The guest's stdin is a pipe that only the node holds, and a goroutine exits at its end. `Pdeathsig` was rejected: it exists only on Linux,
and fires when the starting thread ends.

**Test.** `TestCompilingGuestExitsWithItsNode` blocks a compilation on a FIFO, and failed before. The tester's script passed in its one rerun.

**Cost.** One pipe and one idle thread for each guest.
