package devnet

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledger"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	minBlocksBeforeSeal   = 3
	activationDelayBlocks = 4
	// hostCacheMiB is divided among the nodes of a host, down to minCacheMiB each.
	hostCacheMiB = 4096
	minCacheMiB  = 32
)

// placement maps a topology to addresses.
type placement struct {
	// operatorHosts has each operator's hosts, which share a region and take its nodes in turn.
	operatorHosts [][]Host
	// ports has at least Topology.countPorts entries.
	ports []int
}

// deployment is a generated network in memory.
type deployment struct {
	topology    Topology
	keyring     home.Keyring
	genesis     *pb.Genesis
	nodesByHost map[string][]deployedNode
	// modules holds the WebAssembly module of each application.
	modules map[string][]byte
}

type deployedNode struct {
	config nodedir.Config
	keys   ledger.NodeKeys
}

// newDeployment draws the keys of a resolved topology and builds its genesis.
func newDeployment(topology Topology, addresses placement) (*deployment, error) {
	d := &deployment{topology: topology, keyring: home.GenerateKeyring(), nodesByHost: map[string][]deployedNode{}}
	d.genesis = &pb.Genesis{
		FormatVersion:   protocol.GenesisFormatVersion,
		ProtocolVersion: protocol.LatestProtocolVersion,
		ChainId:         "devnet-" + strings.ToLower(rand.Text()[:10]),
		TimeUnixMs:      time.Now().UnixMilli(),
		Parameters: &pb.Parameters{
			EpochDurationMs:       topology.EpochDuration.Milliseconds(),
			SealLeadMs:            topology.EpochDuration.Milliseconds() / 2,
			MinBlocksBeforeSeal:   minBlocksBeforeSeal,
			ActivationDelayBlocks: activationDelayBlocks,
		},
	}
	d.addOperatorsAndRuntimes(addresses.operatorHosts)
	if topology.Engine == EngineWasm {
		if err := d.buildModules(); err != nil {
			return nil, err
		}
	}
	for _, descriptor := range d.genesis.Runtimes {
		protocol.SetLatestVersions(descriptor)
		if descriptor.RetentionMs = max(0, topology.Retention.Milliseconds()); topology.Retention == 0 {
			protocol.SetDefaultRetention(descriptor)
		}
		ledger.SkipReadyWait(descriptor)
	}
	ports := addresses.ports
	for _, node := range topology.assignNodes() {
		hosts := addresses.operatorHosts[node.operatorIndex]
		d.addNode(node, hosts[node.indexInOperator%len(hosts)].Address, ports)
		ports = ports[node.role.countPorts():]
	}
	protocol.SignGenesis(d.genesis, d.keyring.GetOperatorKey)
	return d, ledger.ValidateGenesis(d.genesis)
}

func (d *deployment) addOperatorsAndRuntimes(operatorHosts [][]Host) {
	var operatorNames []string
	for index, hosts := range operatorHosts {
		name := fmt.Sprintf("operator-%d", index)
		operatorNames = append(operatorNames, name)
		d.genesis.Operators = append(d.genesis.Operators, &pb.Operator{Name: name, PublicKey: d.keyring.GetOperatorKey(name).PublicBytes(), Region: hosts[0].Region})
	}
	slices.Sort(operatorNames)
	hostOperators := d.topology.listHostOperators()
	for runtimeIndex, runtime := range d.topology.listRuntimes() {
		var hosting []string
		for _, operatorIndex := range hostOperators[runtimeIndex] {
			hosting = append(hosting, d.genesis.Operators[operatorIndex].Name)
		}
		d.genesis.Runtimes = append(d.genesis.Runtimes, &pb.RuntimeDescriptor{
			Name:                 runtime.Name,
			Code:                 &pb.RuntimeDescriptor_Builtin{Builtin: runtime.Application},
			PrimarySize:          uint32(d.topology.Committee.Primary),
			BackupSize:           uint32(d.topology.Committee.Backup),
			MaxBatchTransactions: protocol.DefaultBatchTransactions,
			MaxBatchBytes:        protocol.DefaultBatchBytes,
			Hosts:                selectAllowedHosts(operatorNames, hosting, d.topology.Committee.Primary),
			Admins:               [][]byte{d.keyring.GetDefaultAccountKey().PublicBytes()},
		})
	}
}

// selectAllowedHosts returns all candidates, so that any of them can add a node later, unless primarySize is a
// third of only the hosting ones.
func selectAllowedHosts(candidates, hosting []string, primarySize int) []string {
	if protocol.ComputeSafePrimarySize(len(hosting)) <= primarySize && primarySize < protocol.ComputeSafePrimarySize(len(candidates)) {
		return slices.Sorted(slices.Values(hosting))
	}
	return candidates
}

func (d *deployment) addNode(node assignment, host string, ports []int) {
	listenHost := nodedir.SelectListenHost(host)
	operator := d.genesis.Operators[node.operatorIndex].Name
	registration := &pb.NodeRegistration{Name: node.name, Operator: operator, Sequence: 1, Address: formatAddress(host, ports[0])}
	for _, index := range node.runtimeIndexes {
		registration.Runtimes = append(registration.Runtimes, d.genesis.Runtimes[index].Name)
	}
	slices.Sort(registration.Runtimes)
	config := assignIdentity(nodedir.DefaultConfig(), node.name, listenHost, ports)
	keys := nodedir.GenerateKeys(node.role == RoleValidator)
	if node.role == RoleValidator {
		registration.Validator = &pb.ValidatorKeys{ConsensusAddress: formatAddress(host, ports[2])}
		config.Validator.ConsensusListenAddress = formatAddress(listenHost, ports[2])
	}
	signed := ledger.SignRegistration(protocol.NewChain(d.genesis.ChainId), registration, d.keyring.GetOperatorKey(operator), keys)
	d.genesis.Nodes = append(d.genesis.Nodes, signed)
	d.nodesByHost[host] = append(d.nodesByHost[host], deployedNode{config, keys})
}

// assignIdentity sets the name and the two listeners that nodes of both roles have.
func assignIdentity(config nodedir.Config, name, listenHost string, ports []int) nodedir.Config {
	config.Name, config.ListenAddress, config.DebugAddress = name, formatAddress(listenHost, ports[0]), formatAddress(loopbackHost, ports[1])
	return config
}

// writeHome writes a home with the nodes of host. The genesis file comes last and marks the
// home as complete.
func (d *deployment) writeHome(homePath, host string) error {
	nodes, nodesPath := d.nodesByHost[host], filepath.Join(homePath, nodesDirectoryName)
	if _, err := os.Stat(nodesPath); err == nil {
		return fmt.Errorf("home=%s has %s/ but no %s: restore that file, or select an empty home", homePath, nodesDirectoryName, configfile.GenesisFileName)
	}
	if err := configfile.CreateDirectory(nodesPath); err != nil {
		return err
	}
	for _, node := range nodes {
		node.config.CacheMiB = min(node.config.CacheMiB, max(minCacheMiB, hostCacheMiB/len(nodes)))
		if err := node.writeDirectory(homePath); err != nil {
			return err
		}
	}
	if err := d.writeModules(homePath, nodes); err != nil {
		return err
	}
	if d.topology.Trace != nil {
		header, err := json.Marshal(d.topology.Trace)
		if err != nil {
			return err
		}
		if err := configfile.Write(filepath.Join(homePath, traceHeaderFileName), append(header, '\n'), configfile.PublicMode); err != nil {
			return err
		}
	}
	return home.Create(homePath, d.genesis, d.keyring)
}

// writeDirectory links the node's genesis file to the home's, which is large in a large network.
func (n deployedNode) writeDirectory(homePath string) error {
	path := locateNode(homePath, n.config.Name).Path
	if err := nodedir.Create(path, n.config, nil, n.keys); err != nil {
		return err
	}
	return os.Symlink(filepath.Join("..", "..", configfile.GenesisFileName), filepath.Join(path, configfile.GenesisFileName))
}
