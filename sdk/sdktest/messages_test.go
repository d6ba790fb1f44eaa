package sdktest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/sdk"
	"github.com/maren-ledger/maren/sdk/sdktest"
)

// The shop is that of docs/messages.md.

type reservation struct {
	Order string `sdk:"order,id"`
}

var (
	orders       = sdk.NewTable[string]("order/")
	reserveStock = sdk.NewCall[reservation]("reserve")

	shopApplication = sdk.Application{"order": sdk.NewMethod("buyer", placeOrder), "reserved": sdk.NewReplyHandler(recordReservation)}

	warehouseApplication = sdk.Application{"reserve": sdk.NewMethod("shop", func(tx *sdk.Transaction, args reservation) (reservation, error) {
		if args.Order == "lie" {
			return args, sdk.ErrNotExecuted
		}
		orders.Set(tx, args.Order, tx.GetCallingRuntime())
		return args, nil
	})}
)

func placeOrder(tx *sdk.Transaction, args reservation) (struct{}, error) {
	orders.Set(tx, args.Order, "pending")
	_, err := reserveStock.Send(tx, "warehouse", args, sdk.SendOptions{ReplyHandler: "reserved", DeadlineUnixMs: tx.TimeUnixMs + 60_000})
	return struct{}{}, err
}

func recordReservation(tx *sdk.Transaction, reply sdk.Reply[reservation, struct{}]) error {
	if reply.Error != "" {
		orders.Delete(tx, reply.Args.Order)
	} else {
		orders.Set(tx, reply.Args.Order, "confirmed")
	}
	return nil
}

func TestHandlerCompensatesForACallThatFails(t *testing.T) {
	shop, warehouse := sdktest.New(t, shopApplication, "buyer"), sdktest.New(t, warehouseApplication)
	shop.ExpectCall("order", `{"order":"early"}`, "unknown_peer")
	channel, _ := sdktest.Connect("shop", shop, "warehouse", warehouse)
	channel.Roles = []string{"shop"}

	shop.ExpectCall("order", `{"order":"late"}`, `{}`)
	shop.TimeUnixMs, warehouse.TimeUnixMs = 1, 60_001
	shop.ExpectCall("order", `{"order":"timely"}`, `{}`)
	shop.ExpectCall("order", `{"order":"lie"}`, `{}`)
	require.Equal(t, []sdktest.Outcome{{Error: sdk.ErrDeadlineExpired}, {Result: `{"order":"timely"}`}, {Error: sdk.ErrTrap}}, channel.DeliverCalls())
	require.Equal(t, map[string]string{"order/timely": `"shop"`}, warehouse.State)
	require.Len(t, shop.State, 3)

	require.Len(t, channel.DeliverReplies(), 3)
	require.Equal(t, map[string]string{"order/timely": `"confirmed"`}, shop.State)
}
