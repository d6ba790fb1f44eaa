package execution

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/storage/store/storetest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestTruncatedAnswerHidesNoRow(t *testing.T) {
	t.Parallel()
	value, log := make([]byte, protocol.MaxValueBytes), &pb.WriteLog{}
	var keys [][]byte
	for index := range 2 * (1 + maxPipeMessageBytes/len(value)) {
		if keys = append(keys, fmt.Appendf(nil, "key-%03d", index)); index%2 == 0 {
			log.Writes = append(log.Writes, &pb.Write{Key: keys[index], Value: value})
		}
	}
	state := storetest.NewMap().Apply(log)
	predicted, err := readRows(state, keys)
	require.NoError(t, err)
	require.Less(t, proto.Size(predicted)+maxAnswerBytes+protocol.MaxBatchBytes, maxPipeMessageBytes)
	cache := newRowCache(&pb.ExecutionBatch{PredictedKeys: keys, PredictedRows: predicted}, func(request *pb.GuestMessage) (*pb.GuestRows, error) {
		return readRows(state, request.GetGet().Keys)
	})
	for index, key := range slices.Backward(keys) {
		_, found, err := cache.Get(key)
		require.NoError(t, err)
		require.Equal(t, index%2 == 0, found, "index=%d", index)
	}
}

func FuzzTemplateReproducesItsKey(f *testing.F) {
	for _, args := range []string{`{"site":"s1","day":12,"lot":"l1"}`, `{"site":"s1","day":`, `{"site`, `["s1","12"]`, `"s1" "l1"`, `{"x":{"y":[1]}}`, ""} {
		f.Add(args, "stock/s1/12/l1")
	}
	f.Fuzz(func(t *testing.T, args, key string) {
		p, body := &keyPredictor{methods: map[string]*methodTemplates{}}, &pb.TransactionBody{Account: admin[:], Args: []byte(args)}
		p.observeSample(body, &pb.AccessSample{ReadKeys: [][]byte{[]byte("a" + key)}})
		predicted := p.appendKey(nil, p.listTemplates(body)[0].parts)
		hasAmbiguousName := slices.ContainsFunc(p.arguments, func(a argument) bool {
			return !bytes.Equal(p.appendKey(nil, []string{"", string(a.name)}), a.value)
		})
		if !hasAmbiguousName && !strings.Contains(key, templateSeparator) {
			require.Equal(t, "a"+key, string(predicted))
		}
	})
}

func TestPredictionIgnoresSpacingAndOrder(t *testing.T) {
	p := &keyPredictor{methods: map[string]*methodTemplates{}}
	p.observeSample(&pb.TransactionBody{Args: []byte(`{"site":"s1","note":"","at":{"day":12}}`)}, &pb.AccessSample{WrittenKeys: [][]byte{[]byte("astock/s1/12")}})
	templates := p.listTemplates(&pb.TransactionBody{Args: []byte("{ \"at\": {\"day\" : 345\r\n}, \"note\": \"\",\n\t\"site\": \"north\" }")})
	require.Len(t, templates, 1)
	require.Equal(t, "astock/north/345", string(p.appendKey(nil, templates[0].parts)))
}
