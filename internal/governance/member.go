package governance

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/ledger"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	memberFileName      = "member.toml"
	operatorKeyFileName = "operator.key"
	tomlFormatVersion   = 1
)

// Identity is the public part of a member, as member.toml holds it.
type Identity struct {
	configfile.Header
	ChainID string `toml:"chain_id" comment:"The only network for which this member signs."`
	Name    string `toml:"name"`
	Region  string `toml:"region" comment:"The failure domain of the member's nodes. Elections spread seats over regions."`
}

// Member signs for one organization.
type Member struct {
	Identity
	Chain *protocol.Chain

	homePath string
	key      *protocol.PrivateKey
}

// CreateMember creates a home with a new operator key, and no genesis yet.
func CreateMember(homePath string, identity Identity, keyring home.Keyring) (*Member, error) {
	err := cmp.Or(ledger.ValidateChainID(identity.ChainID), protocol.ValidateName("name", identity.Name), protocol.ValidateName("region", identity.Region))
	if err != nil {
		return nil, err
	}
	keyPath := filepath.Join(homePath, operatorKeyFileName)
	if _, err := os.Stat(keyPath); err == nil {
		return nil, fmt.Errorf("create member: %s already exists", keyPath)
	}
	if err := home.Create(homePath, nil, keyring); err != nil {
		return nil, err
	}
	identity.FormatVersion = tomlFormatVersion
	if err := configfile.WriteSeed(keyPath, configfile.GenerateSeed()); err != nil {
		return nil, err
	}
	if err := configfile.WriteTOML(filepath.Join(homePath, memberFileName), identity, configfile.PublicMode); err != nil {
		return nil, err
	}
	return OpenMember(homePath)
}

// OpenMember reads member.toml and operator.key. It needs no other file of the home.
func OpenMember(homePath string) (*Member, error) {
	keyPath := filepath.Join(homePath, operatorKeyFileName)
	switch info, err := os.Stat(keyPath); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("home=%s has no %s: select the home that \"maren member init\" created", homePath, operatorKeyFileName)
	case err == nil && info.Mode().Perm()&0o077 != 0:
		return nil, fmt.Errorf("%s has mode=%#o, expected no access for group and others", keyPath, info.Mode().Perm())
	}
	member := &Member{homePath: homePath}
	seed, err := configfile.ReadSeed(keyPath)
	if err != nil {
		return nil, err
	}
	if err := configfile.ReadTOML(filepath.Join(homePath, memberFileName), tomlFormatVersion, &member.Identity); err != nil {
		return nil, err
	}
	member.Chain, member.key = protocol.NewChain(member.ChainID), protocol.NewPrivateKey(seed)
	return member, nil
}

// NewMember returns a member whose key is not in a file, as in a devnet. homePath holds its records.
func NewMember(homePath string, identity Identity, key *protocol.PrivateKey) *Member {
	return &Member{Identity: identity, Chain: protocol.NewChain(identity.ChainID), homePath: homePath, key: key}
}

// GetOperator returns the member's registry entry.
func (m *Member) GetOperator() *pb.Operator {
	return &pb.Operator{Name: m.Name, Region: m.Region, PublicKey: m.key.PublicBytes()}
}

// ApproveRegistration signs the request of one of the member's nodes.
func (m *Member) ApproveRegistration(request *pb.SignedRegistration) (*pb.SignedRegistration, error) {
	node, err := DecodeRegistration(request)
	if err != nil {
		return nil, err
	}
	if node.Operator != m.Name {
		return nil, fmt.Errorf("node=%q names operator=%q, expected %q", node.Name, node.Operator, m.Name)
	}
	return ledger.ApproveRegistration(m.Chain, request, m.key), nil
}

// SignContribution takes registrations that the member has approved.
func (m *Member) SignContribution(nodes ...*pb.SignedRegistration) *pb.Signed {
	return m.Chain.SignMessage(m.key, protocol.DomainContribution, &pb.Contribution{Operator: m.GetOperator(), Nodes: nodes})
}

// SignBallot approves a proposal.
func (m *Member) SignBallot(proposal *pb.GovernanceProposal) *pb.Signed {
	return SignBallot(m.Chain, m.Name, m.key, proposal)
}

// SignGenesis signs a valid genesis that holds the member.
func (m *Member) SignGenesis(genesis *pb.Genesis) (*pb.GenesisSignature, error) {
	if genesis.ChainId != m.ChainID {
		return nil, fmt.Errorf("genesis has chain_id=%q, expected %q", genesis.ChainId, m.ChainID)
	}
	if !slices.ContainsFunc(genesis.Operators, func(operator *pb.Operator) bool { return proto.Equal(operator, m.GetOperator()) }) {
		return nil, fmt.Errorf("genesis lacks %s", describeOperator(m.GetOperator()))
	}
	if err := ledger.ValidateGenesis(genesis); err != nil {
		return nil, err
	}
	return &pb.GenesisSignature{Operator: m.Name, Signature: m.key.Sign(protocol.HashGenesis(genesis))}, nil
}

// RotateKey replaces the operator key, and writes the ballot that tells the ledger to ballotPath.
// Until that is published the old key is the valid one, so it is kept under the returned path.
func (m *Member) RotateKey(ballotPath string) (retiredPath string, err error) {
	keyPath := filepath.Join(m.homePath, operatorKeyFileName)
	retiredPath = fmt.Sprintf("%s%s%.4x", keyPath, retiredKeyInfix, m.key.PublicBytes())
	if err := m.checkNoRotationPending(retiredPath); err != nil {
		return "", err
	}
	// An interrupted rotation may have written a ballot for its successor.
	seed, err := configfile.ReadSeed(keyPath + ".next")
	if errors.Is(err, fs.ErrNotExist) {
		seed = configfile.GenerateSeed()
	} else if err != nil {
		return "", err
	}
	successor := *m
	successor.key = protocol.NewPrivateKey(seed)
	ballot := m.SignBallot(&pb.GovernanceProposal{
		Description:  "Rotate the operator key of " + m.Name,
		ExpiryUnixMs: time.Now().AddDate(10, 0, 0).UnixMilli(),
		Actions:      []*pb.GovernanceAction{{Kind: &pb.GovernanceAction_UpdateMember{UpdateMember: successor.SignContribution()}}},
	})
	// Both keys are durable before the ballot exists, and the switch comes last.
	if err := configfile.WriteSeed(retiredPath, m.key.Seed()); err != nil {
		return "", err
	}
	if err := configfile.WriteSeed(keyPath+".next", successor.key.Seed()); err != nil {
		return "", err
	}
	if err := WriteDocument(ballotPath, m.ChainID, &pb.Document{Kind: &pb.Document_Ballot{Ballot: ballot}}); err != nil {
		return "", err
	}
	*m = successor
	return retiredPath, os.Rename(keyPath+".next", keyPath)
}

const retiredKeyInfix = ".retired-"

// checkNoRotationPending refuses a rotation whose ballot an unpublished key would sign.
func (m *Member) checkNoRotationPending(ownRetiredPath string) error {
	entries, err := os.ReadDir(m.homePath)
	for _, entry := range entries {
		path := filepath.Join(m.homePath, entry.Name())
		if strings.HasPrefix(entry.Name(), operatorKeyFileName+retiredKeyInfix) && !strings.HasPrefix(path, ownRetiredPath) {
			return fmt.Errorf("%s is left from an earlier rotation: publish that rotation's ballot, and then delete this file", path)
		}
	}
	return err
}
