package validator

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/validator/comet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/verify"
)

// prunedBlockMessage is part of the error with which commit 50018ec and earlier refuse to export a pruned height.
const prunedBlockMessage = "block store lacks height="

// heldEvidence has the blocks that the chain of a sync's sources must not contradict.
type heldEvidence struct {
	blocks []*pb.BlockEvidence
	// reported is the element of blocks that another node has sent, or nil.
	reported *pb.BlockEvidence
}

// checkSourceChain fails if a block of held contradicts next, or the chain of the validator at connection.
func checkSourceChain(ctx context.Context, connection grpc.ClientConnInterface, next *pb.BlockHeader, held heldEvidence) error {
	for _, evidence := range held.blocks {
		err := compareWithSource(ctx, connection, next, evidence)
		if evidence == held.reported && status.Code(err) == codes.InvalidArgument {
			// An outdated validator set has verified this block, so under a third of the present set may have forged it.
			continue
		}
		if err != nil {
			return fmt.Errorf("compare block height=%d: %w", evidence.Block.Header.Height, err)
		}
	}
	return nil
}

func compareWithSource(ctx context.Context, connection grpc.ClientConnInterface, next *pb.BlockHeader, evidence *pb.BlockEvidence) error {
	conflicting, err := ledgerclient.SendReport(ctx, connection, evidence)
	if conflicting != nil {
		return errors.New("the source holds a conflicting block")
	} else if status.Code(err) != codes.Unimplemented {
		return err
	}
	// An earlier release compares nothing, but exports each block that it holds below its latest.
	header := evidence.Block.Header
	if err := verify.CheckBlockOrder(header, next); err != nil || header.Height >= next.Height {
		return err
	}
	exported, err := pb.NewSyncServiceClient(connection).FetchConsensusState(ctx, &pb.ConsensusStateRequest{Height: header.Height})
	if strings.Contains(status.Convert(err).Message(), prunedBlockMessage) {
		// The source has no record of that height, which is also the case in every ordinary sync.
		return nil
	} else if err != nil {
		return err
	}
	block, err := comet.DecodeExportedBlock(exported)
	if err != nil {
		return err
	}
	return verify.CheckBlockOrder(header, block.Header)
}
