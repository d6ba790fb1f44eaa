# Replacing a runtime's admins

## Problem

One admin could revoke all others, and a lost key froze all roles. Roles are rows of the runtime's state, which validators never see, and only
round 1 read the descriptor's `admins`. A hostile admin can also create admins until the quota of roles is full: 2.5 GB by default, about 46 million rows.

## Options

None was measured; the sizes follow from that quota.

| Option | Verdict |
| --- | --- |
| Add the new admins, and let them revoke the old ones | A race that the hostile admin wins, and nobody can list the admins that it has created |
| Scan the roles in one round, and delete the admins' rows | 46 million deletions exceed a round's limits, so the admin could stop the runtime for good |
| Delete them over many rounds | The old admins keep their power meanwhile, and an idle runtime never finishes |
| A generation in every role's row | Each role check reads a second row, and one account can have millions of void rows, which each admission would scan |
| **A generation in the admin role's row, and a deleted prefix for all roles** | Chosen. Both take constant work in the round. An account has at most one void row, and only a check of `admin` reads the generation |

The generation is a counter, because the members may name the same admins again. Void rows stay in the quota, so an admin that has filled it
is answered with `--reset-roles`, which deletes the counters too.

The replacement travels in the descriptor, so it waits for an epoch. A proof of the vote in a batch would act within a round, but seats would
have to force a proposer to include it. The vote [shortens the epoch](early-elections.md) instead.

A descriptor with new code is not sealed until enough hosts have that code, which would have let those hosts keep a replaced admin.
The seal therefore names the current descriptor with the new admins.

## Not built

Events for role changes, and a list of a runtime's role holders. Without that list, the answer to a hostile admin is to revoke all roles.
