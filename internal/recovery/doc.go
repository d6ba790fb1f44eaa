// Package recovery resumes a chain that has lost a third or more of its validators. Everything runs offline:
//
//  1. BuildReport stops a validator's signing for good, and records what a node holds.
//  2. AssemblePlan selects the base, and executes it and the replacement of all keys on a validator's snapshot.
//  3. SignPlan repeats that derivation for a member, and signs its hash.
//  4. InstallPlan repeats it once more, and makes the result a validator's state.
//
// docs/recovery.md has the procedure, and journal/consensus-restart.md the reasons.
package recovery
