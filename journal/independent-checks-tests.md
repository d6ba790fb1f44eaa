# Independent check of changes to the tests

A change to a fault test must be as strict as what it replaces. A model that wrote none of these three reviewed them.
The journals of [the soak](independent-checks-soak.md#two-reviewed-test-changes) and of
[the promises](independent-checks-promises.md#review-of-the-changes-after-run-1) have earlier reviews.

| Commit | Change | Verdict |
| --- | --- | --- |
| e0f344b | The timeout of a readiness poll grows | **Weaker, and restored** |
| 9dce02a | The probe exempts a node only during its read fault | Stricter |
| caf3ac1 | The simulator's `durability` counts the hosts that are honest in a round's epoch | As strict as the promise |

**e0f344b** kept the limit of 2 minutes. But a poll visits each node until it has been ready once, so the old timeout
also required that all were ready within one second. That window grew to 40 s, in which a network whose
nodes take turns at failing could pass. A recovery now ends with one more pass, in which every node must be ready at the first
request. Test: `TestNodesAreNotReadyAfterOneLosesItsReadiness`.

**9dce02a** exempts a subset of the answers that were exempt before: those to reads sent until 1 s after the fault. A node
reloads its fault within 100 ms. The output of `fault-test` no longer shows that the probe noticed the lies; that of
`maren devnet probe` does.

**caf3ac1** changes nothing for generated seeds, whose faults never follow seats. In the other scenarios it checks more votes, and accepts
more disks as a finalized round's copy. Those hosts run the honest code in that epoch, so the old rule demanded more than
the fault model. With the write of the batch removed, 17 of 17 scenarios with one to five faulty seats failed the check of votes. With that check
removed too, all 17 failed the changed rule.

A second such model read the three changes and the repair 8788d04, and agrees. **8788d04** is as strict as the original
except that a node may take over a second to answer `/readyz`, which is the purpose of e0f344b. Its extra pass counts
toward the reported recovery time and the limit of 2 minutes.

One weakness is older: `fault-test` accepts the conviction of any node that has lied earlier in the run, which after
an hour is nearly every node. Its output lists the convictions of each fault, so a long run needs that list read.
