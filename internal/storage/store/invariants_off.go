//go:build !invariants

package store

// invariantsEnabled makes Apply check every page that it creates, and poisons recycled pages. That hashes each changed page
// in full, so it is off except in tests built with the invariants tag. See journal/store.md.
const invariantsEnabled = false
