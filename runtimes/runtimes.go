// Package runtimes lists the applications that are compiled into the maren binary.
package runtimes

import (
	"github.com/maren-ledger/maren/runtimes/claims"
	"github.com/maren-ledger/maren/runtimes/cohorts"
	"github.com/maren-ledger/maren/runtimes/kv"
	"github.com/maren-ledger/maren/runtimes/pharmacy"
	"github.com/maren-ledger/maren/sdk"
)

// Builtin maps a descriptor's builtin name to its application.
var Builtin = map[string]sdk.Application{
	"claims":   claims.Application,
	"cohorts":  cohorts.Application,
	"kv":       kv.Application,
	"pharmacy": pharmacy.Application,
}
