package execution

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/execution/wasm"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/sdk"
)

func readPage(state store.Reader, keys protocol.KeyRange) (*pb.GuestRows, error) {
	page, _, err := readLimitedPage(state, keys, maxPageRows)
	return page, err
}

// functionApplication runs one function for every method. The function's result is its fuel or its error code.
type functionApplication func(host sdk.Host, method string) wasm.Result

func (f functionApplication) Execute(_ uint32, tx *sdk.Transaction, method string, _ []byte) (result wasm.Result, _ error) {
	defer func() {
		if cause := recover(); cause != nil {
			result.Code = sdk.Error(cause.(wasm.Abort))
		}
	}()
	result = f(tx.Host, method)
	result.JSON = []byte("{}")
	return result, nil
}

// newSerialRuntime executes each round as one partition.
func newSerialRuntime(t *testing.T, application functionApplication) *testRuntime {
	return newTestRuntime(t, newEngine(testChain, newDescriptor(), newBuiltinBackend(application), protocol.MaxBatchTransactions))
}

// scanCounter counts what the scans of a state load from the application's rows.
type scanCounter struct {
	store.Reader
	scanCount, rowCount, sizeBytes int
}

func (c *scanCounter) Scan(keys protocol.KeyRange, visit func(key, value []byte) bool) error {
	if keys.Start[0] != protocol.ApplicationSpace {
		return c.Reader.Scan(keys, visit)
	}
	c.scanCount++
	return c.Reader.Scan(keys, func(key, value []byte) bool {
		c.rowCount, c.sizeBytes = c.rowCount+1, c.sizeBytes+len(value)
		return visit(key, value)
	})
}

func TestSeeksLoadLittleMoreThanTheyPayFor(t *testing.T) {
	const rowCount, seekCount = 1000, 100
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "small/%04d", index) }
	r := newSerialRuntime(t, func(host sdk.Host, method string) (result wasm.Result) {
		switch method {
		case "load":
			for index := range rowCount {
				host.Set(formatKey(index), []byte("1"))
			}
			host.Set([]byte("a"), []byte("1"))
			host.Set([]byte("b"), []byte("1"))
			host.Set([]byte("c"), bytes.Repeat([]byte("1"), protocol.MaxValueBytes))
		case "random":
			for index := range seekCount {
				host.Seek(formatKey(397*index%rowCount), 0)
			}
		case "adjacent":
			for range seekCount {
				host.Seek([]byte("a"), 0)
				host.Seek([]byte("a\x00"), 0)
				host.Seek([]byte("z"), 0)
			}
		case "sequential":
			for key, found := []byte("small/"), true; found; {
				key, _, found = host.Seek(slices.Concat(key, []byte{0}), len("small/"))
			}
		}
		return result
	})
	require.Equal(t, "{}", r.executeCall("load", "{}"))
	countScans := func(method string) *scanCounter {
		counter := &scanCounter{Reader: r.state}
		_, err := r.engine.ExecuteRound(t.Context(), counter, r.parent, r.newProposal(), []*protocol.Transaction{r.newTransaction(method, "{}")})
		require.NoError(t, err)
		return counter
	}
	require.Equal(t, seekCount, countScans("random").rowCount)
	require.Less(t, countScans("adjacent").sizeBytes, 3*protocol.MaxValueBytes)
	require.Less(t, countScans("sequential").scanCount, rowCount/maxPageRows+5)
}

func TestFuelOfDiscardedExecutionsIsBounded(t *testing.T) {
	const maxExecutedFuel = 2 * protocol.MaxRoundFuel
	var executedFuel int64
	r := newSerialRuntime(t, func(host sdk.Host, method string) (result wasm.Result) {
		key := []byte(method[1:])
		switch method[0] {
		case 'w':
			host.Get(append([]byte("first"), key...))
			host.Get(append([]byte("second"), key...))
			host.Set(key, []byte("1"))
			return result
		case 'r':
			if _, found := host.Get(key); found {
				return result
			}
		}
		executedFuel += protocol.MaxTransactionFuel
		return wasm.Result{Fuel: protocol.MaxTransactionFuel}
	})

	// The round ends with the third transaction, while the first keeps all of them waiting.
	transactions := []*protocol.Transaction{r.newTransaction("w", "{}")}
	for range maxCoroutines {
		transactions = append(transactions, r.newTransaction("s", "{}"))
	}
	require.Len(t, r.executeRound(transactions...), 3)
	require.LessOrEqual(t, executedFuel, int64(maxExecutedFuel))

	// Each reader spends fuel only if it runs before its writer, and is then executed again.
	transactions, executedFuel = nil, 0
	for index := range 50 {
		transactions = append(transactions, r.newTransaction(fmt.Sprint("w", index), "{}"), r.newTransaction(fmt.Sprint("r", index), "{}"))
	}
	require.Len(t, r.executeRound(transactions...), len(transactions))
	require.LessOrEqual(t, executedFuel, int64(maxExecutedFuel))
}

func TestApplicationCannotReturnTheCodeOfAnIdempotencyKey(t *testing.T) {
	for _, code := range []string{protocol.ErrorKeyConflict, protocol.ErrorKeyWindowExpired, protocol.ErrorKeyQuotaExceeded} {
		require.True(t, sdk.Error(code).IsReserved())
		for engineVersion, expected := range map[uint32]string{1: code, 2: code, 3: "trap"} {
			r := newSerialRuntime(t, func(sdk.Host, string) wasm.Result { return wasm.Result{Code: sdk.Error(code)} })
			r.engine.descriptor.EngineVersion = engineVersion
			require.Equal(t, expected, r.executeCall("fail", "{}"), "engine_version=%d", engineVersion)
		}
		failing := sdk.Application{"fail": sdk.NewMethod("", func(_ *sdk.Transaction, args struct{}) (struct{}, error) { return args, sdk.Error(code) })}
		_, actual := failing.Execute(&sdk.Transaction{}, "fail", []byte("{}"))
		require.Equal(t, sdk.ErrTrap, actual)
	}
}
