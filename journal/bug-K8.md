# K8: one key at two gateways under engine version 1

Known from the documents, and listed by an independent review (a model).

**Cause.** Engine version 1 stores no keys, and after an upgrade the runtime claimed to hold every key since time 0.

**Fixed in part.** After an upgrade straight to version 3, the pruned-through time begins at the last round of version 1. A repetition
that states an earlier first attempt gets `key_window_expired`. `TestKeyFromAnEarlierEngineVersionDoesNotExecuteAgain` failed without it.

**Still open.** Under version 1 itself two gateways share only the runtime's executed IDs, which last 5 minutes past an expiry, and that
version's results must not change. A nonce derived from the key would not help, because the expiry is part of the ID and two gateways
cannot agree on one. After the upgrade, a repetition that states no first attempt cannot be told from a new call.
`TestTwoGatewaysShareAKeyUnderEngineVersion1` is expected to fail.

**Cost.** A call that never executed also gets `key_window_expired` if its first attempt precedes the upgrade.
