package configfile

import (
	"fmt"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// GenesisFileName is the name of the genesis file in a node directory and in a home.
const GenesisFileName = "genesis.json"

// ReadGenesis reads a genesis file that its founders have signed.
func ReadGenesis(path string) (*pb.Genesis, error) { return readGenesis(path, protocol.DecodeGenesis) }

// ReadDraftGenesis reads a genesis file that may lack signatures. It must not be used as a trust anchor.
func ReadDraftGenesis(path string) (*pb.Genesis, error) {
	return readGenesis(path, protocol.DecodeDraftGenesis)
}

func readGenesis(path string, decode func([]byte) (*pb.Genesis, error)) (*pb.Genesis, error) {
	content, err := ReadText(path, "JSON")
	if err != nil {
		return nil, err
	}
	genesis, err := decode(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return genesis, nil
}

// WriteGenesis writes a genesis file.
func WriteGenesis(path string, genesis *pb.Genesis) error {
	content, err := protocol.EncodeJSON(genesis)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return Write(path, content, PublicMode)
}
