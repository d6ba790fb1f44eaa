package cli

import (
	"cmp"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/ledger"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const requestFileName = "request.json"

// addRegistrationFlags returns a function that copies the given flags into a registration.
func addRegistrationFlags(command *cobra.Command) (applyFlags func(*pb.NodeRegistration) error) {
	address := command.Flags().String("address", "", "`host:port` that peers and clients dial")
	consensusAddress := command.Flags().String("consensus-address", "", "`host:port` that other validators dial; only a validator has one")
	runtimes := command.Flags().StringSlice("runtimes", nil, "`names` of the runtimes that a compute node hosts")
	return func(node *pb.NodeRegistration) error {
		if err := cmp.Or(checkDialable("--address", *address), checkDialable("--consensus-address", *consensusAddress)); err != nil {
			return err
		}
		node.Address = cmp.Or(*address, node.Address)
		if *consensusAddress != "" {
			node.Validator = &pb.ValidatorKeys{ConsensusAddress: *consensusAddress}
		}
		if command.Flags().Changed("runtimes") {
			node.Runtimes = *runtimes
		}
		node.Sequence = ledger.ComputeNextSequence(node.Sequence, time.Now())
		return ledger.ValidateNodeSettings(node)
	}
}

// checkDialable refuses the addresses that only a listener can use. The ledger checks the syntax.
func checkDialable(flag, address string) error {
	host, port, _ := net.SplitHostPort(address)
	ip := net.ParseIP(host)
	// Resolvers disagree about digits that are no IP address, such as "0", and no DNS name consists of them.
	isMalformed := ip == nil && host != "" && strings.Trim(host, "0123456789.") == ""
	portNumber, err := strconv.Atoi(port)
	if isMalformed || ip.IsUnspecified() || ip.IsMulticast() || ip.Equal(net.IPv4bcast) || err == nil && portNumber == 0 {
		return fmt.Errorf("%s=%q cannot be dialed: give the host and port at which other machines reach the node", flag, address)
	}
	return nil
}

func writeRequest(command *cobra.Command, directory, chainID string, node *pb.NodeRegistration) error {
	keys, err := nodedir.ReadNextKeys(directory)
	if err != nil {
		return err
	}
	if (node.Validator == nil) != (keys.Consensus == nil) {
		return fmt.Errorf("node=%q cannot change between validator and compute node", node.Name)
	}
	request, path := ledger.RequestRegistration(protocol.NewChain(chainID), node, keys), filepath.Join(directory, requestFileName)
	if err := governance.WriteDocument(path, chainID, &pb.Document{Kind: &pb.Document_Registration{Registration: request}}); err != nil {
		return err
	}
	printLines(command, governance.DescribeRegistration(request), "Sign "+path+" with the operator key.")
	return nil
}

func newNodeInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init DIRECTORY --name NAME --operator NAME --chain-id ID --address HOST:PORT",
		Short: "Create a node's keys and node.toml, and the request that its operator signs",
		Example: "  maren node init compute --name north-1 --operator north --chain-id cooperative-1 \\\n" +
			"    --address compute.north.example:11000 --runtimes claims,pharmacy",
		Args: RequireArguments(1),
	}
	name, operator := addRequiredFlag(command, "name", "`name` of the node"), addRequiredFlag(command, "operator", "`name` of the member that runs it")
	chainID, applyFlags, config := addRequiredFlag(command, "chain-id", "`name` of the network"), addRegistrationFlags(command), nodedir.DefaultConfig()
	command.Flags().StringVar(&config.DebugAddress, "debug-address", config.DebugAddress, "loopback `host:port` for metrics and health checks")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		node := &pb.NodeRegistration{Name: *name, Operator: *operator}
		if err := ledger.ValidateChainID(*chainID); err != nil {
			return err
		}
		if err := applyFlags(node); err != nil {
			return err
		}
		config.Name, config.ListenAddress = node.Name, selectListenAddress(node.Address)
		if node.Validator != nil {
			config.Validator.ConsensusListenAddress = selectListenAddress(node.Validator.ConsensusAddress)
		}
		if err := nodedir.Create(arguments[0], config, nil, nodedir.GenerateKeys(node.Validator != nil)); err != nil {
			return err
		}
		return writeRequest(command, arguments[0], *chainID, node)
	}
	return command
}

// selectListenAddress takes a valid registered address.
func selectListenAddress(address string) string {
	host, port, _ := net.SplitHostPort(address)
	return net.JoinHostPort(nodedir.SelectListenHost(host), port)
}

func newNodeUpdateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "update DIRECTORY",
		Short:   "Write a request for new keys, addresses or runtimes; the node switches keys when the ledger does",
		Example: "  maren node update validator --rotate node,consensus,beacon\n  maren node update compute --runtimes claims,pharmacy,cohorts",
		Args:    RequireArguments(1),
	}
	applyFlags := addRegistrationFlags(command)
	rotatedKinds := command.Flags().StringSlice("rotate", nil, fmt.Sprintf("`kinds` of the keys to replace, among %v", nodedir.KeyKinds))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		config, err := nodedir.ReadConfig(arguments[0])
		if err != nil {
			return err
		}
		if len(*rotatedKinds) > 0 {
			if err := cmp.Or(nodedir.CheckOwner(arguments[0]), nodedir.CheckNotStaged(arguments[0], *rotatedKinds)); err != nil {
				return err
			}
		}
		// The keys are read before the ledger, since a running node deletes its old ones after a rotation.
		ownKeys, err := nodedir.ReadOwnKeys(arguments[0], *rotatedKinds)
		if err != nil {
			return err
		}
		client, err := connectLedger(arguments[0])
		if err != nil {
			return err
		}
		defer client.Close()
		node := &pb.Node{}
		if found, err := client.ReadRow(command.Context(), protocol.TableNodes.Key(config.Name), node); !found {
			return cmp.Or(err, fmt.Errorf("node=%q is not registered", config.Name))
		}
		pending := &pb.Node{}
		if _, err := client.ReadRow(command.Context(), protocol.TablePendingNodes.Key(config.Name), pending); err != nil {
			return err
		}
		if node.Registration, err = selectBaseRegistration(command, node.Registration, pending.Registration, ownKeys...); err != nil {
			return err
		}
		if err := applyFlags(node.Registration); err != nil {
			return err
		}
		for _, kind := range *rotatedKinds {
			if err := nodedir.StageKey(arguments[0], kind); err != nil {
				return err
			}
		}
		return writeRequest(command, arguments[0], client.LightClient().Chain().ID(), node.Registration)
	}
	return AddTimeoutFlag(command, ledgerTimeout)
}
