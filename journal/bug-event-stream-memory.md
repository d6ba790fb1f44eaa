# Event streams that did not read took gigabytes of a gateway

300 consumers opened `events/stream` behind 100,000 events and did not read. With `GOMEMLIMIT=1500MiB` the gateway passed 4,000 MiB, where the run was stopped.
Each stream held 32 decoded rounds and was charged 32 KiB.

**Fix.** All streams of a `Client` share 64 MiB for prefetched batches. A prefetch reserves the size of the previous batch, and drops a larger one that finds no
room; that round is requested again when it is due. Reserving the largest size would leave a few hundred live streams without prefetching. The gateway charges
the batch that a stream is writing, and its encoding, to the running requests' 512 MiB. Streams get half of that, so that transactions keep the rest.

| Streams | Peak memory, MiB | A point read, s |
| --- | --- | --- |
| 300, before | over 4,000 | 2.2 |
| 300 | 1,027 | under 0.01 |
| 2,000 | 1,452 | 15.9 |

These are single runs of 45 s on four cores that tests shared. No stream got status 429. The slow read among 2,000 streams was not analysed; they share its
account's query budget. A batch is not charged while it is being fetched and verified.

**Tests.** `TestPrefetchedBatchesStayWithinTheFreeBytesAndReleaseThem` and `TestStreamThatIsNotReadIsChargedForItsBatch` fail without the charges.
