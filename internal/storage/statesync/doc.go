// Package statesync copies an authenticated store from untrusted peers, as chunks that are verified
// one by one. Compute nodes, validators and backups share it. docs/checkpoint-sync.md specifies it.
//
// A checkpoint is any finalized version that a peer holds; nothing is exported or advertised.
// Server proves key ranges of one. Download fills the missing ranges of a store.Restorer, each from
// whichever version its peer has. Its scheduler is a state machine without I/O or clock.
//
// The caller must:
//   - authorize a peer before Server.ServeChunk;
//   - return only finalized roots from Config.GetRoot;
//   - obtain the write logs above Config.MinVersion and pass them to Restorer.Finish, unless it
//     sets Config.IsExact.
package statesync
