//go:build !amd64 || purego

package edbatch

func (e *equation) evaluate() bool { return e.evaluatePortably() }

func confirmByTables([]Entry, []bool) {}
