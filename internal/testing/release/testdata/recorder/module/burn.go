package main

import "github.com/maren-ledger/maren/sdk"

type burnArgs struct {
	Iterations int64 `sdk:"iterations,nat"`
}

func init() { application["burn"] = sdk.NewMethod("admin", burnFuel) }

// burnFuel uses every host function and then loops. The recorded rounds hold the largest number of
// iterations that succeeds and the next one, so any change of a fuel cost changes an outcome.
func burnFuel(tx *sdk.Transaction, args burnArgs) (addResult, error) {
	for range 100 {
		counters.Set(tx, "temporary", 1)
		counters.Get(tx, "temporary")
		for range counters.Scan(tx, "temporary", "") {
		}
		counters.Delete(tx, "temporary")
		tx.HasRole("admin")
		added.Emit(tx, addArgs{Counter: "temporary", Amount: 1})
	}
	var checksum int64
	for index := range args.Iterations {
		checksum = (checksum*31 + index) % 1_000_003
	}
	return addResult{Value: checksum}, nil
}
