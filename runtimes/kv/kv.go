// Package kv is a key-value store of integers and strings. docs/applications.md has the contract.
package kv

import "github.com/maren-ledger/maren/sdk"

// Application is the kv runtime.
var Application = sdk.Application{
	"put":              sdk.NewMethod("writer", putValue),
	"delete":           sdk.NewMethod("writer", deleteValue),
	"compare_and_swap": sdk.NewMethod("writer", swapValue),
	"increment":        sdk.NewMethod("writer", incrementValue),
	"append":           sdk.NewMethod("writer", appendText),
}

var (
	values      = sdk.NewTable[sdk.Scalar]("")
	fullReaders = sdk.AllowFullRead(sdk.AnyRole)
)

// Schema lists the declarations above, for the builtin engine.
var Schema = []sdk.Declaration{values, fullReaders}

const errWrongType sdk.Error = "wrong_type"

type putArgs struct {
	Key   string     `sdk:"key,path"`
	Value sdk.Scalar `sdk:"value"`
}

type existedResult struct {
	Existed bool `sdk:"existed"`
}

func putValue(tx *sdk.Transaction, args putArgs) (existedResult, error) {
	existed := values.Has(tx, args.Key)
	values.Set(tx, args.Key, args.Value)
	return existedResult{existed}, nil
}

type deleteArgs struct {
	Key string `sdk:"key,path"`
}

func deleteValue(tx *sdk.Transaction, args deleteArgs) (existedResult, error) {
	existed := values.Has(tx, args.Key)
	if existed {
		values.Delete(tx, args.Key)
	}
	return existedResult{existed}, nil
}

type swapArgs struct {
	Key      string      `sdk:"key,path"`
	Expected *sdk.Scalar `sdk:"expected"`
	Value    sdk.Scalar  `sdk:"value"`
}

func swapValue(tx *sdk.Transaction, args swapArgs) (result struct{}, err error) {
	current, found := values.Get(tx, args.Key)
	if found != (args.Expected != nil) || found && current != *args.Expected {
		return result, sdk.Error("mismatch")
	}
	values.Set(tx, args.Key, args.Value)
	return result, nil
}

type incrementArgs struct {
	Key   string `sdk:"key,path"`
	Delta int64  `sdk:"delta"`
}

type incrementResult struct {
	Value int64 `sdk:"value"`
}

func incrementValue(tx *sdk.Transaction, args incrementArgs) (result incrementResult, err error) {
	current, _ := values.Get(tx, args.Key)
	if current.IsText {
		return result, errWrongType
	}
	sum := current.Int + args.Delta
	if max(sum, -sum) > sdk.MaxInt {
		return result, sdk.Error("overflow")
	}
	values.Set(tx, args.Key, sdk.Scalar{Int: sum})
	return incrementResult{sum}, nil
}

type appendArgs struct {
	Key   string `sdk:"key,path"`
	Value string `sdk:"value"`
}

type appendResult struct {
	Length int64 `sdk:"length"`
}

func appendText(tx *sdk.Transaction, args appendArgs) (result appendResult, err error) {
	current, found := values.Get(tx, args.Key)
	if found && !current.IsText {
		return result, errWrongType
	}
	text := current.Text + args.Value
	if len(text) > sdk.MaxTextBytes {
		return result, sdk.Error("too_large")
	}
	values.Set(tx, args.Key, sdk.Scalar{IsText: true, Text: text})
	return appendResult{int64(len(text))}, nil
}
