//go:build invariants

package store

const invariantsEnabled = true
