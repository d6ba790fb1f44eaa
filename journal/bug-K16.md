# K16: a command run as root stopped the node

Found by an independent test (a model). `node update --rotate` or `runtime restore`, run as root, exited with 0 and left files that the
node's user could not read.

**Cause.** New files belong to the user that runs the command.

**Fix.** Both commands, and `backup --offline`, refuse unless they run as the owner of the node's lock file, or of its directory
before the first start. Changing the files' owner afterwards was rejected: an interrupted restore would still leave root's files, and
root would walk a tree that another user controls.

**Test.** `TestCommandsLeaveNoFileThatTheNodesUserCannotRead` failed without the check.

**Cost.** Root must use `sudo -u`, and that user must be able to read the backup.
