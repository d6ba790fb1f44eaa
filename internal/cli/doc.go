// Package cli implements the production commands of the maren binary. docs/cli.md is their reference.
//
// A command writes its result to standard output and its progress to standard error. Every
// reporting command has --json, and every command has an example in its help.
package cli
