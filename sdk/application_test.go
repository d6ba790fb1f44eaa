package sdk_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/sdk"
	"github.com/maren-ledger/maren/sdk/sdktest"
)

var numbers = sdk.NewTable[int64]("n/")

func TestErrorDiscardsWrites(t *testing.T) {
	for failure, expected := range map[error]string{
		fmt.Errorf("wrapped: %w", sdk.Error("not_found")): "not_found", errors.New("other"): "trap", sdk.Error("Not a code"): "trap", sdk.Error(""): "trap",
	} {
		runtime := sdktest.New(t, sdk.Application{"fail": sdk.NewMethod("", func(tx *sdk.Transaction, args struct{}) (struct{}, error) {
			numbers.Set(tx, "a", 1)
			return args, failure
		})})
		runtime.ExpectCall("fail", "{}", expected)
		require.Empty(t, runtime.State)
	}
}

func TestScanStopsAtItsPrefix(t *testing.T) {
	type scanArgs struct {
		Prefix string `sdk:"prefix"`
		Start  string `sdk:"start"`
	}
	type scanResult struct {
		Keys []string `sdk:"keys"`
	}
	runtime := sdktest.New(t, sdk.Application{"scan": sdk.NewMethod("", func(tx *sdk.Transaction, args scanArgs) (result scanResult, _ error) {
		for key := range numbers.Scan(tx, args.Prefix, args.Start) {
			result.Keys = append(result.Keys, key)
		}
		return result, nil
	})})
	runtime.State = map[string]string{"m": "0", "n/a": "1", "n/ab": "2", "n/b": "3", "o": "4"}
	runtime.ExpectCall("scan", `{"prefix":"","start":""}`, `{"keys":["a","ab","b"]}`)
	runtime.ExpectCall("scan", `{"prefix":"a","start":"aa"}`, `{"keys":["ab"]}`)
	runtime.ExpectCall("scan", `{"prefix":"a","start":"b"}`, `{"keys":[]}`)
}

func TestUnsupportedDeclarationPanics(t *testing.T) {
	type list struct {
		Next *list `sdk:"next"`
	}
	require.Panics(t, func() { sdk.NewTable[list]("") })
	require.Panics(t, func() { sdk.NewTable[float64]("") })
	require.Panics(t, func() { sdk.NewTable[struct{ Untagged bool }]("") })
	require.Panics(t, func() { sdk.NewEvent[bool]("Not a name") })
	require.Panics(t, func() { sdk.NewMethod[struct{}, struct{}]("site:{site}", nil) })
}
