# clients-1: a paged read with uneven pauses did not survive the loss of one host

Found by an independent test (a model). A reader paused 2.8 s before one page and 8.2 s before the next, and its host was killed. The read ended with `pruned`.

**Cause.** The second host gets a page only if its last one is 3.3 s old, so its requests can be 13.3 s apart. It kept the round for 10 s.
Also, if it answered the first page at a later round, the first host kept that round for only 1 s.

**Fix.** A host keeps a round for the page lifetime, the renewal interval and 2 s for latency, which serves both clients. The Go client repeats the
first page at the first host if the rounds differ; the TypeScript client already did.

**Tests.** `TestSecondHostKeepsARoundBetweenRenewals` and `TestFirstPagePinsTheSecondHostsRoundAtTheFirstHost` failed before.
`TestRoundsThatFollowAFirstPageStayReadableBriefly` now waits for the longer lifetime.

**Rerun.** The reproduction script passed in its one run on the fixed build.

**Cost.** An abandoned read holds its round for 15.3 s instead of 10 s. A first page on a busy runtime may take one more request.
