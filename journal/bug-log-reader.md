# A node died when its log reader went away

Found by an independent test (a model); 50018ec has it too. With standard error closed, the next log record ended the node by SIGPIPE. By systemd's
manual that counts as a clean exit, as does SIGHUP, so the unit would not have restarted it.

**Fix.** `node run` handles SIGPIPE, and the unit restarts after SIGHUP. The unit was not run under systemd.

**Test.** `TestNodeIsNotKilledByTheLossOfItsLogReader` failed before the fix.

**Cost.** The log records are lost until the node restarts. The gateway and the relay still end by SIGPIPE; no unit is provided for them.
