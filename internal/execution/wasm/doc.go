// Package wasm runs a runtime's WebAssembly module on wazero, through the ABI of docs/abi.md.
//
// Every transaction starts from the memory and globals that initialization left. Its result, its
// fuel and its calls to the sdk.Host depend only on the module, the transaction and the host's
// answers.
//
// Guest code cannot be preempted, so it delays the garbage collector of the whole process. Use the
// package only in a process of its own, as package engine does. Distinct instances may run
// concurrently, and may be suspended inside sdk.Host calls.
package wasm
