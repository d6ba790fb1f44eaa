package comet

import (
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"

	"github.com/maren-ledger/maren/internal/ledger"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// genesisAppHash is in the header of block 1, against which nothing can be proved.
var genesisAppHash = make([]byte, protocol.HashSize)

func buildGenesisDocument(genesis *pb.Genesis) (*types.GenesisDoc, error) {
	registry, err := protocol.NewGenesisRegistry(genesis)
	if err != nil {
		return nil, err
	}
	parameters := types.DefaultConsensusParams()
	parameters.Block.MaxBytes = protocol.MaxBlockBytes
	// CometBFT never deletes the header and commit of a block that it prunes before evidence for it expires.
	parameters.Evidence = types.EvidenceParams{MaxAgeNumBlocks: protocol.MinRetainedBlocks, MaxAgeDuration: time.Nanosecond}
	document := &types.GenesisDoc{
		ChainID: genesis.ChainId, GenesisTime: time.UnixMilli(genesis.TimeUnixMs).UTC(),
		AppHash: genesisAppHash, ConsensusParams: parameters,
	}
	for _, node := range registry.ListValidators() {
		key := ed25519.PubKey(node.Validator.ConsensusKey)
		document.Validators = append(document.Validators, types.GenesisValidator{PubKey: key, Power: ledger.ValidatorPower})
	}
	return document, document.ValidateAndComplete()
}
