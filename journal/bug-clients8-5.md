# clients8-5: a retry executed again after the upgrade if the caller's clock was ahead

Found by an independent test (a model). A caller whose clock was 3 s ahead made the last call under engine 1. Its retry at another gateway executed under engine 3.

**Cause.** The [fix of K8](bug-K8.md) refuses first attempts up to the time of engine 1's last round, and the stated time was later.

**Fix.** Under engine 1, a call is signed only once its stated first attempt has passed.

**Rejected.** A margin in the engine cannot tell that retry from a new call. Every key of the first minute after an upgrade would get 410 for ever.

**Test.** `TestCallWithoutItsKeyIsNotSignedBeforeItsFirstAttempt` failed before. The tester's script passed in its one rerun.

**Cost.** Under engine 1, a call waits for as long as its caller's clock is ahead. K8 stays open if the first call stated no time, went to a gateway
of an earlier release, or met a proposer whose clock was behind.
