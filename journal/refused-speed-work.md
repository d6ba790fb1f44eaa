# The speed work that CI refused

Commit 042c8e2 holds its tree, and 7dcfbda restores that of 50018ec. Its separate commits, 276930e among them, are lost. It
failed `TestNewNodeSyncsUnderLoadFromHostilePeersAndServesOldReceipts` and `TestAuditingNodeSkipsNoRound`, and most of it is
speed work, so 6afa18a has none of its code. That settled K28: both tests passed there, also in three whole runs of the end-to-end
suite at load averages of 40 and more. It was [merged afterwards](merging-the-speed-work.md).

Its reviews (`git show 042c8e2:journal/independent-checks-speed.md`) found 31 faults, nearly all in its own new code. These
concern mechanisms that 50018ec also has. They are leads until a test shows them on the present code:

| Lead | Where |
| --- | --- |
| A backfill ignores the free space, continues below rounds that were pruned during its request, or deletes the mark of a concurrent sync | `internal/compute/gaps.go` |
| A seat admits alerts that it does not count, so one host can fill the others' pools | `internal/compute/round/txpool/alert.go`; part of K14 |
| No alert is raised for a transaction in a certified round, which a proposer can repeat for ever | `internal/compute/round`; part of K14 |
| The state has no quota | K10 |
| A first call fails at a round trip of 1 s | K25 |
| The race detector of Go 1.26 can crash when several goroutines of one `synctest` bubble start timers | `make test-race` |
