// Package schema reads the description of a runtime's tables and events, and decides whether new code
// keeps the values that earlier code stored. docs/abi.md specifies the format.
//
// A module holds its schema in a custom section, so the module's hash covers it, and reading it executes
// nothing. The section is untrusted input: the module's author can write any bytes there.
package schema
