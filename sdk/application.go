package sdk

import (
	"errors"
	"reflect"
	"strings"
	"unsafe"
)

// Error is the code with which a transaction fails, such as "not_found". It must match
// [a-z0-9_]{1,64}. A failed transaction has a receipt, but neither writes nor events.
type Error string

func (e Error) Error() string { return string(e) }

// The checks that precede a method's function, in order.
const (
	ErrUnknownMethod Error = "unknown_method"
	ErrInvalidArgs   Error = "invalid_args"
	ErrForbidden     Error = "forbidden"
)

// ErrTrap is the outcome of a method that panics or returns an error that wraps no Error.
const ErrTrap Error = "trap"

// Application is a runtime's methods by name. The node itself handles grant_role and revoke_role.
type Application map[string]Method

// Method decodes its arguments, checks its role and runs its function.
type Method struct {
	execute               func(tx *Transaction, args []byte) ([]byte, error)
	discardsUnknownFields bool
}

// NewMethod returns a method that accounts with the given role may call, or any account if role is
// empty. In role, {name} stands for the string argument of that name, and | separates alternatives.
// Args and Result are structs.
func NewMethod[Args, Result any](role string, handle func(*Transaction, Args) (Result, error)) Method {
	argsSchema, resultSchema := compileObject(reflect.TypeFor[Args]()), compileObject(reflect.TypeFor[Result]())
	var templates []roleTemplate
	for alternative := range strings.SplitSeq(role, "|") {
		templates = append(templates, compileRole(alternative, argsSchema))
	}
	return Method{execute: func(tx *Transaction, encodedArgs []byte) (_ []byte, err error) {
		var call struct { // One allocation for both.
			args   Args
			result Result
		}
		if !argsSchema.decodeArguments(encodedArgs, unsafe.Pointer(&call.args)) {
			return nil, ErrInvalidArgs
		}
		if role != "" && !tx.hasAnyRole(templates, unsafe.Pointer(&call.args)) {
			return nil, ErrForbidden
		}
		if call.result, err = handle(tx, call.args); err != nil {
			return nil, err
		}
		return tx.encodeValue(resultSchema, unsafe.Pointer(&call.result)), nil
	}}
}

// Execute runs one transaction and returns either its JSON result, which is valid until the next
// use of tx, or its error code. Engines call it; they discard the effects of a failure and handle
// a panic.
func (a Application) Execute(tx *Transaction, methodName string, args []byte) (result []byte, code Error) {
	method, found := a[methodName]
	if !found {
		return nil, ErrUnknownMethod
	}
	tx.replaceable.addedCount = 0
	tx.discardsUnknownFields = method.discardsUnknownFields
	result, err := method.execute(tx, args)
	if err == nil {
		return result, ""
	}
	if code, _ = errors.AsType[Error](err); !code.IsValid() || code.IsReserved() {
		code = ErrTrap
	}
	return nil, code
}

// IsValid reports whether the code has the required form.
func (e Error) IsValid() bool { return matchesClass(string(e), errorClass, maxIDBytes) }

// IsReserved reports whether only the engine may give a transaction this code, which describes its idempotency key.
// A method that returns it fails with ErrTrap.
func (e Error) IsReserved() bool {
	return e == "key_conflict" || e == "key_window_expired" || e == "key_quota_exceeded"
}
