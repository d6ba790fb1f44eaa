package backup

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/execution/schema"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

var importGenesis = &pb.Genesis{ChainId: "import-test"}

func ignoreProgress(Progress) {}

// importInput uses a fixed salt, and runs of three lines unless adjust changes that.
func importInput(t *testing.T, input string, adjustments ...func(*ImportOptions)) ([]byte, ImportSummary, error) {
	options := ImportOptions{
		ChainID: importGenesis.ChainId, SourceGenesis: importGenesis, InputName: "rows.jsonl", Salt: make([]byte, protocol.SaltSize),
		WorkPath: filepath.Join(t.TempDir(), "work"), ReportProgress: ignoreProgress, maxRunRows: 3,
	}
	for _, adjust := range adjustments {
		adjust(&options)
	}
	var output bytes.Buffer
	summary, err := Import(t.Context(), strings.NewReader(input), &output, options)
	require.NoDirExists(t, options.WorkPath)
	return output.Bytes(), summary, err
}

func exportRows(t *testing.T, genesis *pb.Genesis, file []byte) string {
	var rows strings.Builder
	_, err := Export(t.Context(), genesis, bytes.NewReader(file), &rows, ExportOptions{})
	require.NoError(t, err)
	return rows.String()
}

func openFile(t *testing.T, genesis *pb.Genesis, content []byte) (*InitialState, error) {
	path := filepath.Join(t.TempDir(), "file.state")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	state, err := OpenInitialState(genesis, path)
	if err == nil {
		t.Cleanup(func() { require.NoError(t, state.Close()) })
	}
	return state, err
}

func TestRootDependsOnlyOnTheRowsAndTheSalt(t *testing.T) {
	lines := []string{
		`{"key":"","value":0}`, `{"key":"a","value":{"x":[1,2],"y":"a b"}}`, `{"key":"a/b","value":null}`,
		`{"key":"b","value_base64":"AAE="}`, `{"key":"é","value":"\ud800"}`, "{\"key\":\"\ufffdff\",\"value\":true}",
	}
	canonical := strings.Join(lines, "\n") + "\n"
	file, expected, err := importInput(t, canonical)
	require.NoError(t, err)
	require.Equal(t, len(lines), expected.RowCount)
	require.Equal(t, canonical, exportRows(t, importGenesis, file))

	slices.Reverse(lines)
	for name, input := range map[string]string{
		"no final newline": strings.Join(lines, "\n"),
		"Windows":          "\ufeff" + strings.Join(lines, "\r\n") + "\r\n",
		"blank lines":      "\n" + strings.Join(lines, "\n \t\n\n") + "\n\n",
		"Python":           strings.NewReplacer(`":`, `": `, ",", ", ", "é", `\u00e9`).Replace(canonical),
		"value first":      strings.Replace(canonical, `{"key":"","value":0}`, `{"value":0,"key":""}`, 1),
		"initial state":    string(file),
	} {
		_, summary, err := importInput(t, input)
		require.NoError(t, err, name)
		require.Equal(t, expected, summary, name)
	}
	useRandomSalt := func(options *ImportOptions) { options.Salt = nil }
	_, first, firstErr := importInput(t, canonical, useRandomSalt)
	_, second, secondErr := importInput(t, canonical, useRandomSalt)
	require.NoError(t, firstErr)
	require.NoError(t, secondErr)
	require.NotEqual(t, first.Root, second.Root)
}

func TestBadLineIsNamed(t *testing.T) {
	const validLines = "{\"key\":\"a\",\"value\":1}\n\n{\"key\":\"b\",\"value\":1}\n{\"key\":\"c\",\"value\":1}\n{\"key\":\"d\",\"value\":1}\n"
	for line, expected := range map[string]string{
		`{"key":"b","value":1}`:                       `key="b" is already on line 3`,
		`{"key":"\u0064","value":2}`:                  `key="d" is already on line 5`,
		`{"key":"e"}`:                                 `expected "value"`,
		`{"value":1}`:                                 `expected a string of valid Unicode as "key"`,
		`{"key":7,"value":1}`:                         `expected a string of valid Unicode as "key"`,
		`{"key":"\ud800","value":1}`:                  `expected a string of valid Unicode as "key"`,
		`{"key":"e","value":1,"amount":2}`:            `member "amount" is unknown`,
		`{"key":"e","value":1,"value":2}`:             `member "value" occurs twice`,
		`{"key":"e","value":1,"value_base64":"Mg=="}`: `"value" and "value_base64" differ`,
		`{"key":"e","value":1},`:                      "expected the end of the line",
		`{"key":"e","value":1}{"key":"f","value":1}`:  "expected the end of the line",
		`{"key":"e","value":{"x":`:                    "jsontext: unexpected EOF",
		`[{"key":"e","value":1}]`:                     "expected one JSON object on each line",
		`key,value`:                                   "expected one JSON object on each line",
		"{\"key\":\"e\",\"value\":\"M\xfcller\"}":     "expected UTF-8",
		`{"key":"` + strings.Repeat("k", protocol.MaxKeyBytes) + `","value":1}`:       "too_large: key",
		`{"key":"e","value":"` + strings.Repeat("v", protocol.MaxValueBytes-1) + `"}`: "too_large: value",
	} {
		_, _, err := importInput(t, validLines+line+"\n"+`{"key":"z","value":1}`)
		require.ErrorContains(t, err, "rows.jsonl: line 6: "+expected, "%.80s", line)
	}
	for input, expected := range map[string]string{
		"\xff\xfe{\x00\"\x00k\x00": "encoded in UTF-16", "{\x00\"\x00k\x00": "encoded in UTF-16", "\x1f\x8b\x08\x00": "compressed with gzip",
		"": "row_count=0", "\ufeff\r\n": "row_count=0",
	} {
		_, _, err := importInput(t, input)
		require.ErrorContains(t, err, expected)
	}
}

func TestSchemaNamesTheLineAtImportAndAtDeployment(t *testing.T) {
	claims, err := schema.LoadBuiltin("claims")
	require.NoError(t, err)
	const validLines = `{"key":"total","value":5}` + "\n\n" + `{"key":"claim/north/1","value":{"pay\u0065r":"fund"}}` + "\n"
	for line, expected := range map[string]string{
		`{"key":"claims/north/2","value":{}}`:                "starts with none of the tables",
		`{"key":"claim/2","value":{}}`:                       "lacks some of the segments",
		`{"key":"claim/north/2","value":{"amount":"5"}}`:     "value/amount does not have the type integer",
		`{"key":"claim/north/2","value":{"amount":5.0}}`:     "value/amount does not have the type integer",
		`{"key":"claim/north/2","value":{"payer":null}}`:     "value/payer does not have the type string",
		`{"key":"claim/north/2","value":{"charge":5}}`:       "value/charge is none of the fields",
		`{"key":"claim/north/2","value":{"day":1,"day":2}}`:  "duplicate object member name",
		`{"key":"claim/north/2","value":[]}`:                 "value does not have the type object",
		`{"key":"balance/fund","value":9223372036854775808}`: "value does not have the type integer",
		`{"key":"balance/fund","value_base64":"MSAy"}`:       "value continues",
		`{"key":"service/north/p/1/A","value":"\ud800"}`:     "surrogate",
	} {
		_, _, err := importInput(t, validLines+line, func(options *ImportOptions) { options.Schema = claims })
		require.ErrorContains(t, err, "rows.jsonl: line 4: key=", line)
		require.ErrorContains(t, err, expected)

		file, _, err := importInput(t, validLines+line)
		require.NoError(t, err)
		state, err := openFile(t, importGenesis, file)
		require.NoError(t, err)
		_, err = state.CheckRows(t.Context(), claims, ignoreProgress)
		require.ErrorContains(t, err, "rejects line 4 of the imported file", line)
		require.ErrorContains(t, err, expected)
	}
}

// The chunks end at both limits, and the engine's rows begin a chunk of their own in one case.
func TestLargeImportKeepsEveryRowAndLineNumber(t *testing.T) {
	kv, err := schema.LoadBuiltin("kv")
	require.NoError(t, err)
	for _, shape := range []struct{ rowCount, textBytes int }{{2 * protocol.MaxChunkRows, 1}, {9, protocol.MaxValueBytes - 2}, {9000, 1100}} {
		lines := make([]string, shape.rowCount)
		for index := range lines {
			lines[index] = fmt.Sprintf("{\"key\":\"%07d\",\"value\":%q}\n", index, strings.Repeat(fmt.Sprint(index%10), shape.textBytes))
		}
		lines[len(lines)-1] = `{"key":"last","value":true}` + "\n"
		sorted, rejected := strings.Join(lines, ""), lines[len(lines)-1]
		rand.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
		file, summary, err := importInput(t, strings.Join(lines, ""), func(options *ImportOptions) { options.maxRunRows = shape.rowCount / 7 })
		require.NoError(t, err)
		require.True(t, sorted == exportRows(t, importGenesis, file))

		state, err := openFile(t, importGenesis, file)
		require.NoError(t, err)
		checked, err := state.CheckRows(t.Context(), nil, ignoreProgress)
		require.NoError(t, err)
		require.Equal(t, summary, checked)
		_, err = state.CheckRows(t.Context(), kv, ignoreProgress)
		require.ErrorContains(t, err, fmt.Sprintf("rejects line %d of", 1+slices.Index(lines, rejected)))
	}
}

func TestDamagedInitialStateYieldsNoOtherRows(t *testing.T) {
	const rows = `{"key":"a","value":1}` + "\n" + `{"key":"b","value":"text"}` + "\n"
	file, _, err := importInput(t, rows)
	require.NoError(t, err)
	for offset := range file {
		_, err := Verify(t.Context(), importGenesis, bytes.NewReader(file[:offset]))
		require.Error(t, err, "size_bytes=%d", offset)
		damaged := slices.Clone(file)
		damaged[offset] ^= 1
		// No hash covers the line numbers.
		if _, err := Verify(t.Context(), importGenesis, bytes.NewReader(damaged)); err == nil {
			require.Equal(t, rows, exportRows(t, importGenesis, damaged), "offset=%d", offset)
		}
	}
	_, err = Verify(t.Context(), importGenesis, io.MultiReader(bytes.NewReader(file), strings.NewReader("\x00")))
	require.ErrorIs(t, err, errDataAfterEnd)
	_, err = openFile(t, &pb.Genesis{ChainId: "other"}, file)
	require.ErrorContains(t, err, "for this network")
}

func TestBackupOfAnotherNetworkGivesOnlyItsApplicationRows(t *testing.T) {
	chain := mocknet.NewChain(t, ledgertest.Config{}, time.Now)
	chain.FinalizeRound("kv", chain.SignCall("kv", "grant_role", `{"role":"writer"}`))
	backup := buildBackup(t, chain, "stored")
	_, err := openFile(t, chain.Genesis, backup)
	require.ErrorContains(t, err, "must be imported first")
	_, _, err = importInput(t, string(backup))
	require.ErrorContains(t, err, "chain_id")

	_, summary, err := importInput(t, string(backup), func(options *ImportOptions) { options.SourceGenesis = chain.Genesis })
	require.NoError(t, err)
	_, expected, err := importInput(t, exportRows(t, chain.Genesis, backup))
	require.NoError(t, err)
	require.Equal(t, expected, summary)
}
