# Connections to the consensus port could end a validator with a panic

Seen once by an independent test (a model), with a lowered descriptor limit. The listener accepted 1,536 connections whatever
that limit was, and CometBFT panics on `EMFILE`.

The listener now takes at most an eighth of the descriptors, and unfinished handshakes at most half of that. The node's other
budgets already follow the limit.

`TestConnectionsCannotExhaustTheDescriptorsOfAValidator` runs a validator's engine in a process with 128 descriptors. Before the
fix it ended with `panic: accept routine exited: ... too many open files`. A limit below 12,288 now allows fewer connections.
