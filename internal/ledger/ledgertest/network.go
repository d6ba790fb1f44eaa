package ledgertest

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/pvss"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// unreachableAddress is a valid address at which nothing can listen.
const unreachableAddress = "127.0.0.1:0"

// Config describes a network. Each comment gives the meaning of the zero value.
type Config struct {
	Seed            uint64
	ChainID         string    // "maren-test"
	Time            time.Time // the start of 2026
	ProtocolVersion uint32    // the latest
	// Parameters: 20 s epochs sealed 5 s before their end, and 2 blocks for both delays.
	Parameters *pb.Parameters

	ValidatorCount   int // 4
	ComputeNodeCount int // 6
	// Validators, compute nodes and regions are assigned to operators in rotation.
	OperatorCount int // the larger of the two node counts
	RegionCount   int // 4

	// Runtimes names the runtimes. Each runs the builtin "kv", and every operator may host it.
	Runtimes        []string // "kv"
	RuntimesPerNode int      // all
	// PrimarySize and BackupSize: 3 and 2 if PrimarySize is zero.
	PrimarySize, BackupSize uint32

	// EditRegistration and EditDescriptor, if set, modify each entry before it enters the genesis.
	EditRegistration func(*pb.NodeRegistration)
	EditDescriptor   func(*pb.RuntimeDescriptor)
}

func (c Config) applyDefaults() Config {
	c.ChainID = cmp.Or(c.ChainID, "maren-test")
	c.Time = cmp.Or(c.Time, time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC))
	c.Parameters = cmp.Or(c.Parameters, &pb.Parameters{EpochDurationMs: 20_000, SealLeadMs: 5_000, MinBlocksBeforeSeal: 2, ActivationDelayBlocks: 2})
	c.ProtocolVersion = cmp.Or(c.ProtocolVersion, protocol.LatestProtocolVersion)
	c.ValidatorCount = cmp.Or(c.ValidatorCount, 4)
	c.ComputeNodeCount = cmp.Or(c.ComputeNodeCount, 6)
	c.OperatorCount = cmp.Or(c.OperatorCount, max(c.ValidatorCount, c.ComputeNodeCount))
	c.RegionCount = cmp.Or(c.RegionCount, 4)
	if len(c.Runtimes) == 0 {
		c.Runtimes = []string{"kv"}
	}
	c.RuntimesPerNode = cmp.Or(c.RuntimesPerNode, len(c.Runtimes))
	if c.PrimarySize == 0 {
		c.PrimarySize, c.BackupSize = 3, 2
	}
	return c
}

// Network is a genesis with all its secret keys. It is safe for concurrent use while unmodified.
type Network struct {
	Genesis *pb.Genesis
	Chain   *protocol.Chain
	// The names are "operator-0", "validator-0", "compute-0" and so on, in numeric order.
	Operators, Validators, ComputeNodes []string
	OperatorKeys                        map[string]*protocol.PrivateKey
	// NodeKeys is what the signing methods use. A test that registers other keys updates it.
	NodeKeys map[string]ledger.NodeKeys
	// AdminKey is the admin account of every runtime.
	AdminKey *protocol.PrivateKey

	seed uint64
}

// NewNetwork generates a network. It does not validate the genesis.
func NewNetwork(config Config) *Network {
	config = config.applyDefaults()
	n := &Network{
		Genesis: &pb.Genesis{
			FormatVersion: protocol.GenesisFormatVersion,
			ChainId:       config.ChainID,
			TimeUnixMs:    config.Time.UnixMilli(),
			Parameters:    config.Parameters,
		},
		Chain:        protocol.NewChain(config.ChainID),
		Operators:    GenerateNames("operator", config.OperatorCount),
		Validators:   GenerateNames("validator", config.ValidatorCount),
		ComputeNodes: GenerateNames("compute", config.ComputeNodeCount),
		OperatorKeys: map[string]*protocol.PrivateKey{},
		NodeKeys:     map[string]ledger.NodeKeys{},
		seed:         config.Seed,
	}
	if config.ProtocolVersion > 1 {
		n.Genesis.ProtocolVersion = config.ProtocolVersion
	}
	n.AdminKey = n.DeriveKey("admin")
	n.addOperators(config)
	n.addRuntimes(config)
	n.addNodes(config)
	protocol.SignGenesis(n.Genesis, func(operator string) *protocol.PrivateKey { return n.OperatorKeys[operator] })
	return n
}

// GenerateNames returns "prefix-0", "prefix-1" and so on.
func GenerateNames(prefix string, count int) []string {
	names := make([]string, count)
	for index := range names {
		names[index] = fmt.Sprintf("%s-%d", prefix, index)
	}
	return names
}

func (n *Network) addOperators(config Config) {
	regions := GenerateNames("region", config.RegionCount)
	for index, name := range n.Operators {
		n.OperatorKeys[name] = n.DeriveKey(name)
		operator := &pb.Operator{Name: name, PublicKey: n.OperatorKeys[name].PublicBytes(), Region: regions[index%len(regions)]}
		n.Genesis.Operators = append(n.Genesis.Operators, operator)
	}
}

func (n *Network) addRuntimes(config Config) {
	for _, name := range config.Runtimes {
		descriptor := &pb.RuntimeDescriptor{
			Name:                 name,
			Code:                 &pb.RuntimeDescriptor_Builtin{Builtin: "kv"},
			PrimarySize:          config.PrimarySize,
			BackupSize:           config.BackupSize,
			MaxBatchTransactions: protocol.MaxBatchTransactions,
			MaxBatchBytes:        protocol.MaxBatchBytes,
			Hosts:                GenerateNames("operator", config.OperatorCount),
			Admins:               [][]byte{n.AdminKey.PublicBytes()},
		}
		if config.ProtocolVersion > 1 {
			ledger.SkipReadyWait(descriptor)
		}
		if config.EditDescriptor != nil {
			config.EditDescriptor(descriptor)
		}
		n.Genesis.Runtimes = append(n.Genesis.Runtimes, descriptor)
	}
}

func (n *Network) addNodes(config Config) {
	addNode := func(index int, registration *pb.NodeRegistration, keys ledger.NodeKeys) {
		registration.Operator, registration.Sequence, registration.Address = n.Operators[index%len(n.Operators)], 1, unreachableAddress
		if config.EditRegistration != nil {
			config.EditRegistration(registration)
		}
		n.NodeKeys[registration.Name] = keys
		n.Genesis.Nodes = append(n.Genesis.Nodes, ledger.SignRegistration(n.Chain, registration, n.OperatorKeys[registration.Operator], keys))
	}
	for index, name := range n.Validators {
		addNode(index, &pb.NodeRegistration{Name: name, Validator: &pb.ValidatorKeys{ConsensusAddress: unreachableAddress}}, n.DeriveValidatorKeys(name))
	}
	for index, name := range n.ComputeNodes {
		// Adjacent nodes share their runtimes, so that a runtime's hosts have distinct operators.
		registration, first := &pb.NodeRegistration{Name: name}, index*len(config.Runtimes)/len(n.ComputeNodes)
		for offset := range config.RuntimesPerNode {
			registration.Runtimes = append(registration.Runtimes, config.Runtimes[(first+offset)%len(config.Runtimes)])
		}
		addNode(index, registration, ledger.NodeKeys{Node: n.DeriveKey(name)})
	}
}

// DeriveKey returns the key that the network's seed and label determine.
func (n *Network) DeriveKey(label string) *protocol.PrivateKey {
	return protocol.NewPrivateKey(n.deriveSeed("key/" + label))
}

// DeriveValidatorKeys returns the three keys that the network's seed and label determine.
func (n *Network) DeriveValidatorKeys(label string) ledger.NodeKeys {
	return ledger.NodeKeys{
		Node:      n.DeriveKey(label),
		Consensus: protocol.NewPrivateKey(n.deriveSeed("consensus/" + label)),
		Beacon:    pvss.NewSecretKey(n.deriveSeed("beacon/" + label)),
	}
}

func (n *Network) deriveSeed(label string) [sha256.Size]byte {
	return sha256.Sum256(fmt.Appendf(nil, "ledgertest/%d/%s", n.seed, label))
}
