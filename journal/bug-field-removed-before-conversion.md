# `Set` deleted a removed field from unconverted rows

Found by an independent test (a model); 50018ec has it too. Version 2 renamed `count` with a migration, and version 3 removed `allergens`. `Set` then
deleted `allergens` from each row of version 1, and `--restore-fields` returned an empty string.

**Cause.** `Set` keeps the fields that the reading type lacks, and a migration's old type must keep all of its fields. The check took each of them for converted.

**Fix.** The check refuses a removal without a migration while a row, stored or still to be created, has the type of a migration. It cannot tell from which
stored fields the removed one derives, so it refuses for any field, which covers renamed and computed ones.

**Rejected.** Keeping the field in `Set`: the SDK cannot tell a removed field from a renamed one either, and deployed projects have their own copy of it.

**Test.** Four new cases of `TestUpgradeIsCheckedForEveryReachableRow` failed before the fix.

**Cost.** Such a table must be converted before a field is removed. A module that an earlier release has accepted still deletes the values.
