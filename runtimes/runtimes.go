// Package runtimes lists the applications that are compiled into the maren binary.
package runtimes

import (
	"github.com/maren-ledger/maren/runtimes/claims"
	"github.com/maren-ledger/maren/runtimes/cohorts"
	"github.com/maren-ledger/maren/runtimes/kv"
	"github.com/maren-ledger/maren/runtimes/pharmacy"
	"github.com/maren-ledger/maren/sdk"
)

// Builtin maps a descriptor's builtin name to the latest version of its application.
var Builtin = map[string]sdk.Application{
	"claims":   claims.Application,
	"cohorts":  cohorts.Application,
	"kv":       kv.Application,
	"pharmacy": pharmacy.Application,
}

// Schemas holds the schema of each application in Builtin. All versions store the same types in a table, and
// version 1 has no read scopes.
var Schemas = map[string][]sdk.Declaration{
	"claims":   claims.Schema,
	"cohorts":  cohorts.Schema,
	"kv":       kv.Schema,
	"pharmacy": pharmacy.Schema,
}

// version2Schemas holds the schemas up to version 2 that differ from those in Schemas.
var version2Schemas = map[string][]sdk.Declaration{
	"claims":   claims.Version2Schema,
	"cohorts":  cohorts.Version2Schema,
	"pharmacy": pharmacy.Version2Schema,
}

// FindSchema returns the declarations of one version of a builtin application.
func FindSchema(name string, version uint32) (declarations []sdk.Declaration, found bool) {
	if declarations, found = version2Schemas[name]; !found || version > 2 {
		declarations, found = Schemas[name]
	}
	return declarations, found
}

// applicationsByVersion keeps every version, because nodes execute a round under the one that its descriptor names.
var applicationsByVersion = map[uint32]map[string]sdk.Application{
	1: {
		"claims":   claims.NewVersion1().DiscardUnknownFields(),
		"cohorts":  cohorts.NewVersion1().DiscardUnknownFields(),
		"kv":       kv.Application,
		"pharmacy": pharmacy.NewVersion1().DiscardUnknownFields(),
	},
	2: {
		"claims":   claims.NewVersion2(),
		"cohorts":  cohorts.NewVersion2(),
		"kv":       kv.Application,
		"pharmacy": pharmacy.NewVersion2(),
	},
	3: Builtin,
}

// FindApplication returns one version of a builtin application. Versions count from 1.
func FindApplication(name string, version uint32) (application sdk.Application, found bool) {
	application, found = applicationsByVersion[version][name]
	return application, found
}
