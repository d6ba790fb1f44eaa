# operator2-4: a trailing host counted as a copy of the last round

Found by an independent test (a model). A host that had missed a write restarted while the holders were down, stated that it was ready,
and a vote then removed the holders.

**Cause.** Readiness allows a lag of 256 rounds, but the guard took any newer statement as proof of the last round.

**Fix.** A [probe](bug-known-8.md) names the tip, and a host below it does not state that it is ready.

**Test.** `TestHostBelowAProbesRoundDoesNotConfirmIt` fails without that condition. The reproduction passed in one run, in which an
earlier guard refused the vote, because a stalled host now withdraws its readiness. The cost is that of the probe.
