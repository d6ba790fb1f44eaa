package governance

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledger"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Draft builds the actions of one proposal. It needs the ledger only for an action that depends on
// the current settings, so that the others can be written offline.
type Draft struct {
	ChainID string
	// FetchState is called at most once. Unless isRequired, it may return nil for an unreachable ledger.
	FetchState func(isRequired bool) (*State, error)

	// state includes the effect of the draft's earlier actions on descriptors and parameters.
	state *State
	// hostCounts holds each runtime's number of hosts after those actions, since an edited descriptor omits its hosts.
	hostCounts map[string]int
}

// SetHosts returns the action's content. It needs no ledger.
func (d *Draft) SetHosts(runtime string, hosts []string) *pb.RuntimeHosts {
	d.recordHostCount(runtime, len(hosts))
	return &pb.RuntimeHosts{Runtime: runtime, Hosts: hosts}
}

func (d *Draft) recordHostCount(runtime string, count int) {
	if d.hostCounts == nil {
		d.hostCounts = map[string]int{}
	}
	d.hostCounts[runtime] = count
}

func (d *Draft) loadState() (err error) {
	if d.state == nil {
		d.state, err = d.FetchState(true)
	}
	return err
}

// CreateRuntime returns the descriptor in a TOML file, with the latest versions that the network accepts.
func (d *Draft) CreateRuntime(path string) (*pb.RuntimeDescriptor, error) {
	settings, err := readRuntimeSettings(path)
	if err != nil {
		return nil, err
	}
	descriptor, err := settings.buildDescriptor()
	if err != nil {
		return nil, err
	}
	if err := d.loadState(); err != nil {
		return nil, err
	}
	protocol.SetNetworkVersions(descriptor, d.state.Summary)
	protocol.SetDefaultRetention(descriptor)
	d.state.Registry.Runtimes[descriptor.Name] = descriptor
	return descriptor, nil
}

// UpgradeRuntime returns a runtime's descriptor with the settings that a TOML file names.
func (d *Draft) UpgradeRuntime(path string) (*pb.RuntimeDescriptor, error) {
	settings, err := readRuntimeSettings(path)
	if err != nil {
		return nil, err
	}
	descriptor, err := d.editDescriptor(settings.Name)
	if err != nil {
		return nil, err
	}
	current := proto.CloneOf(descriptor)
	if err := settings.applyTo(descriptor, d.hostCounts[settings.Name]); err != nil {
		return nil, err
	}
	d.recordHostCount(settings.Name, cmp.Or(len(settings.Hosts), d.hostCounts[settings.Name]))
	return descriptor, ledger.CheckAdminsUnchanged(current, descriptor)
}

// UpgradeVersions returns a runtime's descriptor after UpgradeDescriptor.
func (d *Draft) UpgradeVersions(runtime string) (*pb.RuntimeDescriptor, error) {
	descriptor, err := d.editDescriptor(runtime)
	if err != nil {
		return nil, err
	}
	if version := protocol.DecodeVersion(d.state.Summary.GetProtocolVersion()); version == 1 {
		return nil, fmt.Errorf("the network has protocol_version=%d: upgrade the protocol first, with --halt-height", version)
	}
	UpgradeDescriptor(descriptor, d.state.Summary, d.hostCounts[runtime])
	return descriptor, nil
}

// ReplaceAdmins returns an error if the ledger would refuse replacement after the draft's earlier actions.
func (d *Draft) ReplaceAdmins(replacement *pb.AdminReplacement) error {
	descriptor, err := d.editDescriptor(replacement.Runtime)
	if err != nil {
		return err
	}
	if version := protocol.DecodeVersion(d.state.Summary.GetProtocolVersion()); version < 4 {
		return fmt.Errorf("the network has protocol_version=%d, and replacing admins needs 4: upgrade the protocol first, with --halt-height", version)
	}
	return ledger.ApplyAdminReplacement(descriptor, replacement)
}

// editDescriptor returns a copy of the descriptor without hosts, which an upgrade then keeps.
func (d *Draft) editDescriptor(runtime string) (*pb.RuntimeDescriptor, error) {
	if err := d.loadState(); err != nil {
		return nil, err
	}
	current := d.state.Registry.Runtimes[runtime]
	if current == nil {
		return nil, fmt.Errorf("runtime=%.80q is not registered", runtime)
	}
	d.recordHostCount(runtime, cmp.Or(d.hostCounts[runtime], len(current.Hosts)))
	descriptor := proto.CloneOf(current)
	descriptor.Hosts = nil
	d.state.Registry.Runtimes[runtime] = descriptor
	return descriptor, nil
}

// SetParameters returns the network's parameters with the settings that a TOML file names.
func (d *Draft) SetParameters(path string) (*pb.Parameters, error) {
	if err := d.loadState(); err != nil {
		return nil, err
	}
	parameters, err := readParameters(path, d.state.Summary.Parameters)
	if err != nil {
		return nil, err
	}
	d.state.Summary.Parameters = parameters
	return parameters, nil
}

// FetchBaseVersion returns the proposal's base_registry_version. It is the last call on a Draft.
func (d *Draft) FetchBaseVersion() (version *uint64, err error) {
	if d.state == nil {
		d.state, err = d.FetchState(false)
	}
	if err != nil || d.state == nil {
		return nil, err
	}
	return d.state.GetBaseVersion(), nil
}
