package governance

import (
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
	if err := settings.applyTo(descriptor); err != nil {
		return nil, err
	}
	return descriptor, ledger.CheckAdminsUnchanged(current, descriptor)
}

// UpgradeVersions returns a runtime's descriptor with the engine and application versions of the
// network's protocol.
func (d *Draft) UpgradeVersions(runtime string) (*pb.RuntimeDescriptor, error) {
	descriptor, err := d.editDescriptor(runtime)
	if err != nil {
		return nil, err
	}
	if version := protocol.DecodeVersion(d.state.Summary.GetProtocolVersion()); version == 1 {
		return nil, fmt.Errorf("the network has protocol_version=%d: upgrade the protocol first, with --halt-height", version)
	}
	protocol.SetNetworkVersions(descriptor, d.state.Summary)
	return descriptor, nil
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
