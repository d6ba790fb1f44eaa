package cli

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

func TestReformattedFilesProveTheSameCallAndValue(t *testing.T) {
	encoded, err := os.ReadFile(filepath.Join("..", "..", "verify", "testdata", "calls.json"))
	require.NoError(t, err)
	var file struct {
		Genesis json.RawMessage
		Vectors []struct {
			Name    string
			Receipt json.RawMessage
			Valid   bool
		}
	}
	require.NoError(t, json.Unmarshal(encoded, &file))
	genesis := &pb.Genesis{}
	require.NoError(t, protocol.DecodeJSON(file.Genesis, genesis))
	printReport := func(receipt []byte) (string, error) {
		execution, err := VerifyReceipt(genesis, receipt)
		if err != nil {
			return "", err
		}
		var output bytes.Buffer
		require.NoError(t, newJSONEncoder(&output).Encode(verify.NewReport(execution)))
		return output.String(), nil
	}
	for _, vector := range file.Vectors {
		var indented bytes.Buffer
		require.NoError(t, json.Indent(&indented, vector.Receipt, "", "\t"))
		expected, _ := printReport(vector.Receipt)
		report, err := printReport(append([]byte("\ufeff"), bytes.ReplaceAll(append(indented.Bytes(), '\n'), []byte("\n"), []byte("\r\n"))...))
		require.Equal(t, vector.Valid, err == nil, "%s: %v", vector.Name, err)
		require.Equal(t, expected, report, vector.Name)
	}
}
