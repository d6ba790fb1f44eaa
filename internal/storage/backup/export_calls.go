package backup

import (
	"bufio"
	"context"
	"encoding/hex"
	"encoding/json"
	"io"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// pendingCall is a line of ExportCalls.
type pendingCall struct {
	MessageID string          `json:"message_id"`
	Runtime   string          `json:"runtime"`
	Method    string          `json:"method"`
	Args      json.RawMessage `json:"args"`
	Account   string          `json:"account"`
}

// ExportCalls writes the calls to other runtimes that have no result in a backup, as JSON Lines.
func ExportCalls(ctx context.Context, genesis *pb.Genesis, input io.Reader, output io.Writer) (callCount int, _ error) {
	r, err := openReader(genesis, input)
	if err != nil {
		return 0, err
	}
	chain := protocol.NewChain(genesis.ChainId)
	buffered := bufio.NewWriter(output)
	encoder := json.NewEncoder(buffered)
	if err := r.visitChunks(ctx, chunkVisitor{visitInOrder: func(chunk readChunk) error {
		for _, row := range chunk.Rows() {
			peer, isRequest := protocol.DecodeRequestPeer(row.Key)
			if !isRequest {
				continue
			}
			request := &pb.ChannelRequest{}
			if err := proto.Unmarshal(row.Value, request); err != nil {
				return err
			}
			callCount++
			if err := encoder.Encode(pendingCall{
				MessageID: chain.DeriveMessageID(r.summary.Runtime, request.OriginId, request.SendIndex).String(),
				Runtime:   peer, Method: request.Method, Args: request.Args, Account: hex.EncodeToString(request.Account),
			}); err != nil {
				return err
			}
		}
		return nil
	}}); err != nil {
		return 0, err
	}
	return callCount, buffered.Flush()
}
