package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// registrationLockFileName keeps concurrent calls of AddNode from selecting the same name.
const registrationLockFileName = "registration.lock"

const progressInterval = 5 * time.Second

// NodeRequest describes a compute node to add.
type NodeRequest struct {
	// Either Runtimes is set, or Sibling, which names a compute node whose operator and runtimes the new one shares.
	Runtimes []string
	Sibling  string
	// Name defaults to the first unused one.
	Name string
	// Address is where other machines dial the node, whose debug listener takes the next port. It defaults to
	// a free port on the host of the home's nodes.
	Address string
}

// AddNode registers an empty compute node, starts it and waits until it is ready.
// Meanwhile it writes the progress of a checkpoint sync to progress.
func (n *Network) AddNode(ctx context.Context, request NodeRequest, progress io.Writer) (Node, error) {
	host, reservation, err := selectAddress(request.Address)
	if err != nil {
		return Node{}, err
	}
	defer reservation.Release()
	node, err := n.registerNode(ctx, request, host, reservation.Ports)
	if err != nil {
		return Node{}, err
	}
	if _, err := node.spawn(); err != nil {
		return Node{}, err
	}
	reports := rate.Sometimes{Interval: progressInterval}
	if err := waitForNodes(ctx, []Node{node}, func(ctx context.Context, config nodedir.Config) error {
		err := checkReady(ctx, config)
		if err != nil && strings.Contains(err.Error(), "syncing") {
			reports.Do(func() { fmt.Fprintf(progress, "%s is %v\n", node.Name, err) })
		}
		return err
	}); err != nil {
		return Node{}, errors.Join(err, node.Stop())
	}
	return node, nil
}

// selectAddress reserves free ports, and returns no host, if address is empty.
func selectAddress(address string) (host string, reservation *PortReservation, err error) {
	if address == "" {
		reservation, err = ReservePorts(RoleCompute.countPorts())
		return "", reservation, err
	}
	host, portText, err := net.SplitHostPort(address)
	port, portErr := strconv.Atoi(portText)
	if err != nil || portErr != nil || host == "" || port < 1 || port >= maxPort {
		return "", nil, fmt.Errorf("--address=%.80q is not HOST:PORT with a port in [1, %d)", address, maxPort)
	}
	return host, &PortReservation{Ports: listConsecutivePorts(port, RoleCompute.countPorts())}, nil
}

func (n *Network) registerNode(ctx context.Context, request NodeRequest, host string, ports []int) (Node, error) {
	lock, err := openLocked(filepath.Join(n.Path, registrationLockFileName), syscall.LOCK_EX)
	if err != nil {
		return Node{}, err
	}
	defer func() { _ = lock.Close() }()
	ledgerClient, err := ledgerclient.New(n.Genesis, ledgerclient.Options{})
	if err != nil {
		return Node{}, err
	}
	defer ledgerClient.Close()
	registry, err := ledgerClient.FetchRegistry(ctx)
	if err != nil {
		return Node{}, err
	}
	operator, runtimes, err := request.selectAssignment(registry)
	if err != nil {
		return Node{}, err
	}
	localNodes, err := n.ListNodes()
	if err != nil {
		return Node{}, err
	}
	if host == "" {
		if host, err = findLocalHost(registry, localNodes); err != nil {
			return Node{}, err
		}
	}
	name := cmp.Or(request.Name, selectNodeName(registry, localNodes))
	if err := protocol.ValidateName("--name", name); err != nil {
		return Node{}, err
	}
	if registry.Nodes[name] != nil || containsNode(localNodes, name) {
		return Node{}, fmt.Errorf("--name=%s is the name of an existing node", name)
	}
	node := deployedNode{assignIdentity(nodedir.DefaultConfig(), name, nodedir.SelectListenHost(host), ports), ledger.NodeKeys{Node: protocol.GeneratePrivateKey()}}
	// The key is on disk before it is registered.
	if err := node.writeDirectory(n.Path); err != nil {
		return Node{}, err
	}
	registration := &pb.NodeRegistration{Name: name, Operator: operator, Sequence: 1, Address: formatAddress(host, ports[0]), Runtimes: runtimes}
	signed := ledger.SignRegistration(ledgerClient.LightClient().Chain(), registration, n.GetOperatorKey(operator), node.keys)
	return locateNode(n.Path, name), governance.Register(ctx, ledgerClient, signed)
}

func (r NodeRequest) selectAssignment(registry *protocol.Registry) (operator string, runtimes []string, err error) {
	if r.Sibling == "" {
		runtimes = slices.Compact(slices.Sorted(slices.Values(r.Runtimes)))
		operator, err = selectOperator(registry, runtimes)
		return operator, runtimes, err
	}
	sibling := registry.Nodes[r.Sibling].GetRegistration()
	if len(sibling.GetRuntimes()) == 0 {
		return "", nil, fmt.Errorf("--sibling=%.80q is not a registered compute node", r.Sibling)
	}
	return sibling.Operator, sibling.Runtimes, nil
}

// selectOperator returns the operator with the fewest nodes of runtimes among those that may host them all.
func selectOperator(registry *protocol.Registry, runtimes []string) (string, error) {
	operators, nodeCounts := slices.Sorted(maps.Keys(registry.Operators)), map[string]int{}
	for _, runtime := range runtimes {
		descriptor := registry.Runtimes[runtime]
		if descriptor == nil {
			return "", fmt.Errorf("runtime=%.80q does not exist, expected one of %v", runtime, slices.Sorted(maps.Keys(registry.Runtimes)))
		}
		operators = slices.DeleteFunc(operators, func(operator string) bool { return !slices.Contains(descriptor.Hosts, operator) })
		for _, host := range registry.ListHosts(runtime) {
			nodeCounts[host.Operator]++
		}
	}
	if len(operators) == 0 {
		return "", fmt.Errorf("no operator may host all of runtimes=%v", runtimes)
	}
	return slices.MinFunc(operators, func(left, right string) int { return nodeCounts[left] - nodeCounts[right] }), nil
}

// findLocalHost returns the address under which other nodes reach this machine.
func findLocalHost(registry *protocol.Registry, localNodes []Node) (string, error) {
	for _, node := range localNodes {
		if host, _, err := net.SplitHostPort(registry.Nodes[node.Name].GetRegistration().GetAddress()); err == nil {
			return host, nil
		}
	}
	return "", errors.New("the home holds no registered node: select the home of a host, or pass --address")
}

func selectNodeName(registry *protocol.Registry, localNodes []Node) string {
	for index := 0; ; index++ {
		if name := RoleCompute.formatNodeName(index); registry.Nodes[name] == nil && !containsNode(localNodes, name) {
			return name
		}
	}
}
