package protocol

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// GenesisFormatVersion is the version of the genesis file that this release reads and writes.
const GenesisFormatVersion = 1

// EncodeJSON returns the file form of a message: indented protobuf JSON with schema field names.
func EncodeJSON(message proto.Message) ([]byte, error) {
	compact, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(message)
	if err != nil {
		return nil, err
	}
	// protojson varies its whitespace between builds; encoding/json does not.
	indented, err := json.MarshalIndent(json.RawMessage(compact), "", "  ")
	return append(indented, '\n'), err
}

// DecodeJSON reads the form that EncodeJSON writes, with or without a byte order mark.
func DecodeJSON(encoded []byte, message proto.Message) error {
	return protojson.Unmarshal(bytes.TrimPrefix(encoded, []byte("\ufeff")), message)
}

// unsignedDevnetPattern matches the chain IDs of protocol 1's development networks, which nobody signed.
var unsignedDevnetPattern = regexp.MustCompile(`^devnet-[a-z2-7]{10}$`)

// DecodeGenesis reads a genesis file, and checks that all its founders have signed it. The file is
// trusted to name the right founders; validators check its rules.
func DecodeGenesis(encoded []byte) (*pb.Genesis, error) {
	genesis, err := DecodeDraftGenesis(encoded)
	if err != nil {
		return nil, err
	}
	if genesis.ProtocolVersion == 0 && len(genesis.OperatorSignatures) == 0 && unsignedDevnetPattern.MatchString(genesis.ChainId) {
		return genesis, nil
	}
	if err := CheckGenesisSignatures(genesis); err != nil {
		return nil, err
	}
	return genesis, nil
}

// CheckGenesisSignatures checks that every operator of the genesis has signed it.
func CheckGenesisSignatures(genesis *pb.Genesis) error {
	if count := len(genesis.OperatorSignatures); count != len(genesis.Operators) {
		return fmt.Errorf(`genesis is a draft with signature_count=%d, expected operator_count=%d: use the file that "maren genesis finalize" wrote`,
			count, len(genesis.Operators))
	}
	hash := HashGenesis(genesis)
	for index, operator := range genesis.Operators {
		if !VerifySignature(operator.PublicKey, hash, genesis.OperatorSignatures[index]) {
			return fmt.Errorf("operator=%.80q has not signed genesis_hash=%s", operator.Name, hash)
		}
	}
	return nil
}

// SignGenesis replaces the signatures of a genesis whose operator keys have one owner.
func SignGenesis(genesis *pb.Genesis, getKey func(operator string) *PrivateKey) {
	hash := HashGenesis(genesis)
	genesis.OperatorSignatures = nil
	for _, operator := range genesis.Operators {
		genesis.OperatorSignatures = append(genesis.OperatorSignatures, getKey(operator.Name).Sign(hash))
	}
}

// DecodeDraftGenesis is DecodeGenesis without the check of the signatures.
func DecodeDraftGenesis(encoded []byte) (*pb.Genesis, error) {
	genesis := &pb.Genesis{}
	if err := DecodeJSON(encoded, genesis); err != nil {
		return nil, fmt.Errorf("decode genesis: %w", err)
	}
	if genesis.FormatVersion != GenesisFormatVersion {
		return nil, fmt.Errorf("decode genesis: format_version=%d, expected %d", genesis.FormatVersion, GenesisFormatVersion)
	}
	return genesis, nil
}

// HashGenesis returns the hash that identifies a network and that its founders sign.
func HashGenesis(genesis *pb.Genesis) Hash {
	return NewChain(genesis.ChainId).Hash(DomainGenesis, Marshal(OmitUnsignedFields(genesis)))
}

// OmitUnsignedFields returns a copy of genesis with only the fields that its hash covers.
func OmitUnsignedFields(genesis *pb.Genesis) *pb.Genesis {
	covered := proto.CloneOf(genesis)
	covered.OperatorSignatures, covered.EntryPoints, covered.TrustedChanges = nil, nil, nil
	return covered
}

// ListGenesisRows returns the rows of TableRegistry that the genesis defines, in no set order.
func ListGenesisRows(genesis *pb.Genesis) ([]*pb.Row, error) {
	var rows []*pb.Row
	for index, signed := range genesis.Nodes {
		registration := &pb.NodeRegistration{}
		if err := proto.Unmarshal(signed.Body, registration); err != nil {
			return nil, fmt.Errorf("decode genesis: nodes[%d]: %w", index, err)
		}
		rows = append(rows, &pb.Row{Key: TableNodes.Key(registration.Name), Value: Marshal(&pb.Node{Registration: registration})})
	}
	for _, operator := range genesis.Operators {
		rows = append(rows, &pb.Row{Key: TableOperators.Key(operator.Name), Value: Marshal(operator)})
	}
	for _, descriptor := range genesis.Runtimes {
		rows = append(rows, &pb.Row{Key: TableRuntimes.Key(descriptor.Name), Value: Marshal(descriptor)})
	}
	return rows, nil
}

// NewGenesisRegistry returns the registry at height 0.
func NewGenesisRegistry(genesis *pb.Genesis) (*Registry, error) {
	rows, err := ListGenesisRows(genesis)
	if err != nil {
		return nil, err
	}
	return DecodeRegistry(rows)
}

// NewBootstrapRegistry returns the registry from which a process makes its first connections: that
// of the genesis with its entry points. Of several entries for one name, the newest counts.
func NewBootstrapRegistry(genesis *pb.Genesis) (*Registry, error) {
	rows, err := ListGenesisRows(genesis)
	if err != nil {
		return nil, err
	}
	compareSequences := func(left, right *pb.NodeRegistration) int { return cmp.Compare(left.Sequence, right.Sequence) }
	for _, validator := range slices.SortedFunc(slices.Values(genesis.EntryPoints), compareSequences) {
		if validator.Validator == nil {
			return nil, fmt.Errorf("decode genesis: entry point name=%.80q is not a validator", validator.Name)
		}
		rows = append(rows, &pb.Row{Key: TableNodes.Key(validator.Name), Value: Marshal(&pb.Node{Registration: validator})})
	}
	return DecodeRegistry(rows)
}
