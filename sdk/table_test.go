package sdk_test

import (
	"encoding/json"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/maren-ledger/maren/sdk"
	"github.com/maren-ledger/maren/sdk/sdktest"
)

// executeOnRow runs one transaction on a state with the row "k", and returns that row afterwards.
func executeOnRow(t *testing.T, stored string, handle func(*sdk.Transaction)) string {
	runtime := sdktest.New(t, sdk.Application{"run": sdk.NewMethod("", func(tx *sdk.Transaction, args struct{}) (struct{}, error) {
		handle(tx)
		return args, nil
	})})
	runtime.State["k"] = stored
	runtime.ExpectCall("run", "{}", "{}")
	return runtime.State["k"]
}

func updateRow[Value any](t *testing.T, table *sdk.Table[Value], stored string, update func(*Value)) string {
	return executeOnRow(t, stored, func(tx *sdk.Transaction) {
		value, _ := table.Get(tx, "k")
		update(&value)
		table.Set(tx, "k", value)
	})
}

type counter struct {
	Count int64 `sdk:"count"`
}

func TestUnknownFieldsSurviveEveryKindOfWrite(t *testing.T) {
	table := sdk.NewTable[counter]("")
	const stored = `{ "note" : {"a":["},\"",1]}, "count":1,"total":9223372036854775807}`
	for name, read := range map[string]func(*sdk.Transaction){
		"no read":   func(*sdk.Transaction) {},
		"Has":       func(tx *sdk.Transaction) { table.Has(tx, "k") },
		"Get":       func(tx *sdk.Transaction) { table.Get(tx, "k") },
		"Scan":      func(tx *sdk.Transaction) { require.Len(t, maps.Collect(table.Scan(tx, "", "")), 1) },
		"Set":       func(tx *sdk.Transaction) { table.Set(tx, "k", counter{5}) },
		"other key": func(tx *sdk.Transaction) { table.Get(tx, "absent") },
	} {
		actual := executeOnRow(t, stored, func(tx *sdk.Transaction) {
			read(tx)
			table.Set(tx, "k", counter{2})
		})
		require.Equal(t, `{"count":2,"note":{"a":["},\"",1]},"total":9223372036854775807}`, actual, name)
	}
	require.Equal(t, `{"count":2}`, executeOnRow(t, stored, func(tx *sdk.Transaction) {
		table.Delete(tx, "k")
		table.Set(tx, "k", counter{2})
	}))
}

func TestNestedUnknownFieldsStayWithTheirObject(t *testing.T) {
	type group struct {
		First *counter  `sdk:"first"`
		All   []counter `sdk:"all"`
	}
	const stored = `{"first":{"count":1,"x":1},"all":[{"count":1,"x":2},{"count":1,"x":3},{"count":2,"x":4}]}`
	actual := updateRow(t, sdk.NewTable[group](""), stored, func(g *group) {
		g.First.Count++
		g.All = []counter{{7}, g.All[2], g.All[0], g.All[1]}
	})
	require.Equal(t, `{"first":{"count":2,"x":1},"all":[{"count":7},{"count":2,"x":4},{"count":1,"x":2},{"count":1,"x":3}]}`, actual)
}

func TestEachRowIsMigratedExactlyOnce(t *testing.T) {
	type cents struct {
		Cents int64 `sdk:"cents"`
	}
	type text struct {
		Cents string `sdk:"cents"`
	}
	table := sdk.NewTable[cents]("",
		sdk.Migrate(func(old int64) cents { return cents{old} }),
		sdk.Migrate(func(old counter) cents { return cents{100 * old.Count} }),
		sdk.Migrate(func(old text) cents { return cents{int64(len(old.Cents))} }))
	for stored, expected := range map[string]string{
		`7`:                  `{"cents":7}`,
		`{"count":7}`:        `{"cents":700}`,
		`{"count":7,"x":[]}`: `{"cents":700,"x":[]}`,
		`{"cents":"abc"}`:    `{"cents":3}`,
		`{"cents":7,"x":1}`:  `{"cents":7,"x":1}`,
	} {
		require.Equal(t, expected, updateRow(t, table, stored, func(*cents) {}))
		require.Equal(t, expected, updateRow(t, table, expected, func(*cents) {}))
	}
	require.Panics(t, func() { updateRow(t, table, `true`, func(*cents) {}) })
}

func TestAnyKeyAndValueSurvives(t *testing.T) {
	type entry struct {
		Key    []byte   `sdk:"key" json:"key"`
		Text   string   `sdk:"text" json:"text"`
		Number int64    `sdk:"number,int64" json:"number"`
		Chunks [][]byte `sdk:"chunks" json:"chunks"`
	}
	table := sdk.NewTable[entry]("\xff")
	runtime := sdktest.New(t, sdk.Application{"echo": sdk.NewMethod("", func(tx *sdk.Transaction, args entry) (entry, error) {
		table.Set(tx, string(args.Key), args)
		return maps.Collect(table.Scan(tx, string(args.Key), ""))[string(args.Key)], nil
	})})
	rapid.Check(t, func(t *rapid.T) {
		bytes := rapid.SliceOf(rapid.Byte())
		expected := entry{bytes.Draw(t, "key"), rapid.String().Draw(t, "text"), rapid.Int64().Draw(t, "number"),
			rapid.SliceOf(bytes).Draw(t, "chunks")}
		args, err := json.Marshal(expected)
		require.NoError(t, err)
		var actual entry
		require.NoError(t, json.Unmarshal([]byte(runtime.Call("echo", string(args)).Result), &actual))
		require.Equal(t, expected, actual)
	})
	require.Equal(t, `"/wE="`, updateRow(t, sdk.NewTable[[2]byte](""), `"/wA="`, func(pair *[2]byte) { pair[1]++ }))
}

func TestInvalidValueIsNeverStoredReturnedOrEmitted(t *testing.T) {
	type record struct {
		Stock  int64   `sdk:"stock,nat"`
		Prices []int64 `sdk:"prices,pos"`
		Owner  *string `sdk:"owner,id"`
		Text   string  `sdk:"text"`
	}
	table, event := sdk.NewTable[record](""), sdk.NewEvent[record]("changed")
	for expected, value := range map[string]record{
		"sdk: value -5 violates the constraint nat":                     {Stock: -5},
		"sdk: value 9007199254740992 violates the constraint pos":       {Prices: []int64{sdk.MaxInt + 1}},
		`sdk: value "a/b" violates the constraint id`:                   {Owner: new("a/b")},
		"sdk: a string holds invalid UTF-8; use []byte for binary data": {Text: "a\xff"},
	} {
		require.PanicsWithValue(t, expected, func() { executeOnRow(t, "{}", func(tx *sdk.Transaction) { table.Set(tx, "k", value) }) })
		require.PanicsWithValue(t, expected, func() { executeOnRow(t, "{}", func(tx *sdk.Transaction) { event.Emit(tx, value) }) })
		method := sdk.NewMethod("", func(*sdk.Transaction, struct{}) (record, error) { return value, nil })
		require.PanicsWithValue(t, expected, func() { sdktest.New(t, sdk.Application{"get": method}).Call("get", "{}") })
	}
}

func TestKeyMustHaveItsDeclaredSegments(t *testing.T) {
	setRow := func(pattern, key string) func() {
		table := sdk.NewTable[bool]("", sdk.Key(pattern))
		return func() { executeOnRow(t, "true", func(tx *sdk.Transaction) { table.Set(tx, key, true) }) }
	}
	require.NotPanics(t, setRow("{owner}/{name}", "a/b"))
	require.NotPanics(t, setRow("{owner}/{name...}", "a/b/c"))
	require.Panics(t, setRow("{owner}/{name}", "a/b/c"))
	require.Panics(t, setRow("{owner}/{name...}", "a"))
}
