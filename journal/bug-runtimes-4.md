# The upgrade check ignored enacted code that was not uploaded yet

Found by an independent test (a model). Version 3 was proposed while version 2 was enacted but not uploaded. Version 2 then ran
and stored `{"units":20607}`, which version 3 read as 0.

The check dropped the error if no quorum reported the registered code's schema, so that such code stayed replaceable. For
elected code it fell back to the stored rows, which accepted a string as bytes if it happened to be base64.

The check now fails unless it knows the types of all code that can run first. `--earlier-module` supplies those that no host
reports, and the hash ties it to the descriptor. `runtime upgrade` also compares the schemas again before it uploads an enacted
module, which covers protocol 1, where no decision supersedes a proposal, and proposals of earlier releases.

Test: `TestUpgradeCheckCoversCodeWhoseSchemaNoHostReports`. The reproduction script passed in its one rerun.

Cost: replacing a module that was enacted and then lost needs `--allow-data-loss`. A proposal that needed that flag needs it
for the upload too.
