// Package pipeline runs the jobs of a round.Machine, and holds the states that they derive.
//
// A vote needs these stages. Those on different lines run at the same time:
//
//	save the proposal (fsync)
//	decode ─┬─ verify signatures
//	        └─ execute ─┬─ compute the state root
//	                    ├─ hash the write log and the outcomes
//	                    ├─ report the outcomes ── the proposer selects and seals its next batch
//	                    └─ on a voter that has the next proposal already: decode, verify and execute that
//
// Only the vote waits for the fsync. The next round starts as soon as the other stages have ended.
package pipeline
