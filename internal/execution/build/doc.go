// Package build creates runtime projects and compiles them to WebAssembly with the installed
// Go toolchain. It needs no checkout and no network: a project gets its own copy of the SDK.
//
// A module's bytes depend only on the project's files, including the Go version in its go.mod.
package build
