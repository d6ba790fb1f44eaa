package compute

import (
	"context"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/execution"
	"github.com/maren-ledger/maren/internal/execution/modules"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

type loadedEngine struct {
	descriptor *pb.RuntimeDescriptor
	engine     *execution.Engine
	// guest is nil for a builtin application.
	guest *execution.Guest
}

// engineLoader finds one runtime's engines by descriptor hash.
type engineLoader struct {
	*modules.Set
	node    *node
	runtime string
	// latest is reused, because an engine learns its runtime's keys from earlier rounds.
	latest atomic.Pointer[loadedEngine]
	// seal belongs to findSealedDescriptor.
	seal *sealRead
}

func newEngineLoader(r *replica) *engineLoader {
	return &engineLoader{node: r.node, runtime: r.runtime, Set: modules.NewSet(modules.Config{
		Chain:          r.node.chain,
		Directory:      r.node.directory.GetStoredModulesPath(r.runtime),
		ListCandidates: r.listModuleCandidates,
		Logger:         r.logger,
		RecordDamage:   func() { r.node.damageCount.Add(1) },
	})}
}

// prepareCommittees starts to compile every module that a coming round can need, and returns the
// descriptor of the current committee, or nil if there is none. sealed applies until the next committee is elected.
func (l *engineLoader) prepareCommittees(
	ctx context.Context, committees *pb.RuntimeCommittees, sealed *pb.RuntimeDescriptor, hasRounds bool,
) (_ *pb.RuntimeDescriptor, err error) {
	descriptors := []*pb.RuntimeDescriptor{nil, sealed, l.node.ledger.GetRegistry().Runtimes[l.runtime]}
	for index, committee := range []*pb.Committee{committees.GetCurrent(), committees.GetNext()} {
		if committee != nil {
			if descriptors[index], err = l.node.ledger.FetchDescriptor(ctx, committee.DescriptorHash); err != nil {
				return nil, err
			}
		}
	}
	var keys []modules.Key
	for _, descriptor := range descriptors {
		if hash := descriptor.GetWasmHash(); hash != nil {
			keys = append(keys, modules.NewKey(protocol.Hash(hash), descriptor.EngineVersion))
		}
	}
	// Before the first round the module may not be uploaded yet. A retired runtime still needs its read scopes.
	if descriptors[0].GetWasmHash() != nil && hasRounds {
		l.Pin(keys, keys[0])
	} else {
		l.Pin(keys)
	}
	return descriptors[0], nil
}

func (l *engineLoader) loadEngine(ctx context.Context, descriptorHash []byte) (code loadedEngine, err error) {
	if code.descriptor, err = l.node.ledger.FetchDescriptor(ctx, descriptorHash); err != nil {
		return code, err
	}
	if err := checkVersions(ownVersions, code.descriptor); err != nil {
		return code, err
	}
	if hash := code.descriptor.GetWasmHash(); hash != nil {
		if code.guest, err = l.WaitForGuest(ctx, modules.NewKey(protocol.Hash(hash), code.descriptor.EngineVersion)); err != nil {
			return code, err
		}
	}
	if latest := l.latest.Load(); latest != nil && latest.guest == code.guest && proto.Equal(latest.descriptor, code.descriptor) {
		return *latest, nil
	}
	if code.guest != nil {
		if code.engine, err = execution.LoadWasm(l.node.chain, code.descriptor, code.guest); err != nil {
			return code, err
		}
	} else if code.engine, err = execution.Load(l.node.chain, code.descriptor); err != nil {
		return code, err
	}
	l.latest.Store(new(code))
	return code, nil
}
