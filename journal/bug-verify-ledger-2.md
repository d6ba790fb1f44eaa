# A validator that stopped at a rotation's activation block does not rejoin

Found by an independent test (a model). One of four validators rotated its consensus key. A second stopped at the activation block H, and a third failed
after H+1. The second restarted, logged `waiting for validators reachable_count=2`, and no block followed.

**Cause.** The survey counted responders in the set of H+1, which has the old key. It took their keys from the fetched registry, which has the new one.

**Fix.** Once the survey has seen H+1, it counts in the set of H+2, which signs the next block. This costs nothing.

**Test.** `TestSurveyAtAnActivationBlockCountsTheRotatedValidator`. On real processes, a restart while the others were still at H passed too.
