package modules

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestSchemaNeedsAQuorumOfOperators(t *testing.T) {
	// Each answer has the form OPERATOR=SCHEMA.
	for received, expected := range map[string]string{"a=x a=x b=y c=y": "y", "a=x a=x a=x b=y": "", "": ""} {
		answers := make(chan schemaAnswer, 4)
		for answer := range strings.FieldsSeq(received) {
			operator, encoded, _ := strings.Cut(answer, "=")
			answers <- schemaAnswer{
				host:     &pb.NodeRegistration{Operator: operator},
				response: &pb.FetchSchemaResponse{Schema: []byte(encoded)},
			}
		}
		response, err := waitForQuorum(answers, len(answers), 2)
		require.Equal(t, expected, string(response.GetSchema()))
		require.Equal(t, expected == "", err != nil)
	}
}
