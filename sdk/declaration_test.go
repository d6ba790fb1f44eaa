package sdk

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// capturePanic returns "<nil>" if declare does not panic.
func capturePanic(declare func()) (message string) {
	defer func() { message = fmt.Sprint(recover()) }()
	declare()
	return ""
}

type ward struct {
	Site string `sdk:"site,id"`
	Ward string `sdk:"ward,id"`
	Path string `sdk:"path,path"`
	Beds int64  `sdk:"beds"`
}

func TestRoleMustIdentifyItsArguments(t *testing.T) {
	for role, expected := range map[string]string{
		"ward:{site}/{ward}":   "<nil>",
		"{site}:{path}/{ward}": "<nil>",
		"ward:{site}-{ward}":   "is ambiguous",
		"{site}{ward}":         "is ambiguous",
		"{path}/{site}/{path}": "is ambiguous",
		"ward:{site":           "lacks a closing brace",
	} {
		require.Contains(t, capturePanic(func() { NewMethod[ward, ward]("admin|"+role, nil) }), expected, role)
		require.Contains(t, capturePanic(func() { NewEvent[ward]("e", ReadableBy(role)) }), expected, role)
	}
}

func TestInvalidDeclarationNamesItsCause(t *testing.T) {
	for expected, declare := range map[string]func(){
		`table "note/" contains the keys of table "note/index/"`: func() {
			EncodeSchema([]Declaration{NewTable[bool]("note/index/"), NewTable[bool]("a"), NewTable[bool]("note/")})
		},
		"with different readers": func() { EncodeSchema([]Declaration{NewEvent[bool]("e"), NewEvent[bool]("e", ReadableBy("a"))}) },
		"{beds} names neither":   func() { NewTable[ward]("", ReadableBy("a:{beds}")) },
		"{site} names neither":   func() { AllowFullRead("site:{site}") },
		"a:{site}* is ambiguous": func() { NewTable[ward]("", ReadableBy("a:{site}*")) },
		"{a}:{b} is ambiguous":   func() { NewTable[bool]("", Key("{a}/{b}"), ReadableBy("{a}:{b}")) },
		"matches no role":        func() { NewTable[bool]("", ReadableBy("a|b")) },
		"must consist of":        func() { NewTable[bool]("", Key("{a}-{b}")) },
		"only a table accepts":   func() { NewEvent[bool]("e", Key("{a}")) },
		"expected bool":          func() { NewTable[bool]("", Migrate(func(int64) string { return "" })) },
		"can store the same":     func() { NewTable[[]byte]("", Migrate(func(old string) []byte { return []byte(old) })) },
	} {
		require.Contains(t, capturePanic(declare), expected)
	}
}
