package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/storage/statesync"
	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Write copies the newest round of runtime from the running node of nodePath to output. It
// verifies everything before it writes it.
func Write(ctx context.Context, nodePath, runtime string, output io.Writer) (Summary, error) {
	config, err := nodedir.ReadConfig(nodePath)
	if err != nil {
		return Summary{}, err
	}
	keys, keysErr := nodedir.ReadKeys(nodePath)
	genesis, err := configfile.ReadGenesis(filepath.Join(nodePath, configfile.GenesisFileName))
	if err := errors.Join(keysErr, err); err != nil {
		return Summary{}, err
	}
	ledger, err := ledgerclient.New(genesis, ledgerclient.Options{})
	if err != nil {
		return Summary{}, err
	}
	defer ledger.Close()
	if _, err := ledger.FetchRegistry(ctx); err != nil {
		return Summary{}, err
	}
	connections := transport.NewConnections(keys.Node, ledger.GetRegistry)
	defer connections.Close()
	connection, err := connections.Get(config.Name)
	if err != nil {
		return Summary{}, err
	}
	w := writer{
		genesis: genesis, ledger: ledger, runtime: runtime,
		service: pb.NewSyncServiceClient(connection), modules: pb.NewModuleServiceClient(connection),
	}
	summary, err := w.writeBackup(ctx, output)
	if err != nil {
		return Summary{}, fmt.Errorf("back up runtime=%.64q from node=%s: %w", runtime, config.Name, err)
	}
	return summary, nil
}

type writer struct {
	genesis *pb.Genesis
	ledger  *ledgerclient.Client
	service pb.SyncServiceClient
	modules pb.ModuleServiceClient
	runtime string
}

func (w writer) writeBackup(ctx context.Context, output io.Writer) (Summary, error) {
	header, err := w.fetchHeader(ctx)
	if err != nil {
		return Summary{}, err
	}
	v, err := newVerifier(w.genesis, header)
	if err != nil {
		return Summary{}, err
	}
	if _, err := protodelim.MarshalTo(output, header); err != nil {
		return Summary{}, err
	}
	for !v.isComplete {
		request := &pb.ChunkRequest{Runtime: w.runtime, Start: v.remainder.Start, MaxBytes: protocol.MaxChunkBytes, Version: v.summary.Round}
		_, data, err := v.codec.FetchChunk(ctx, w.service, request)
		if err == nil {
			_, err = v.verifyChunk(data)
		}
		if err == nil {
			_, err = protodelim.MarshalTo(output, &pb.ChunkPart{Data: data})
		}
		if err != nil {
			return Summary{}, err
		}
	}
	return v.summary, nil
}

// fetchHeader makes the node retain its newest state, and returns that state's round.
func (w writer) fetchHeader(ctx context.Context) (*pb.BackupHeader, error) {
	retained, _, err := new(statesync.Codec).FetchChunk(ctx, w.service, &pb.ChunkRequest{Runtime: w.runtime, MinVersion: 1, Retain: true})
	if err != nil {
		return nil, err
	}
	stored, err := w.service.FetchStoredRounds(ctx, &pb.StoredRoundsRequest{Runtime: w.runtime, FirstRound: retained.Version, RoundCount: 1})
	if err != nil {
		return nil, err
	} else if len(stored.Rounds) != 1 {
		return nil, fmt.Errorf("got round_count=%d, expected 1", len(stored.Rounds))
	}
	proven, err := w.ledger.ResolveRound(ctx, w.runtime, retained.Version, stored.Rounds[0].Proof)
	if err != nil {
		return nil, err
	}
	descriptor, err := w.ledger.FetchDescriptor(ctx, proven.Header.Input.DescriptorHash)
	if err != nil {
		return nil, err
	}
	modules, err := w.fetchModules(ctx, descriptor)
	if err != nil {
		return nil, err
	}
	return &pb.BackupHeader{
		FormatVersion: formatVersion, ChainId: w.genesis.ChainId, Round: stored.Rounds[0],
		ValidatorSetChanges: proven.BuildReceipt(nil).ValidatorSetChanges,
		Modules:             modules,
	}, nil
}

// fetchModules returns the node's modules of a round's descriptor and of those that follow it. It
// requires the one that the next round needs. The node may never have run the others.
func (w writer) fetchModules(ctx context.Context, ofRound *pb.RuntimeDescriptor) ([]*pb.BackupModule, error) {
	committees := &pb.RuntimeCommittees{}
	if _, err := w.ledger.ReadRow(ctx, protocol.TableCommittees.Key(w.runtime), committees); err != nil {
		return nil, err
	}
	current, err := w.fetchDescriptor(ctx, committees.Current)
	if err != nil {
		return nil, err
	}
	next, err := w.fetchDescriptor(ctx, committees.Next)
	if err != nil {
		return nil, err
	}
	required := cmp.Or(current, ofRound)
	var modules []*pb.BackupModule
	isRequested := map[string]bool{}
	for _, descriptor := range []*pb.RuntimeDescriptor{required, ofRound, next, w.ledger.GetRegistry().Runtimes[w.runtime]} {
		hash := descriptor.GetWasmHash()
		if hash == nil || isRequested[string(hash)] {
			continue
		}
		isRequested[string(hash)] = true
		response, err := w.modules.FetchModule(ctx, &pb.FetchModuleRequest{Runtime: w.runtime, WasmHash: hash})
		if err == nil {
			modules = append(modules, &pb.BackupModule{WasmHash: hash, Code: response.Code})
		} else if descriptor == required || status.Code(err) != codes.NotFound {
			return nil, err
		}
	}
	return modules, nil
}

// fetchDescriptor returns nil for a committee that does not exist.
func (w writer) fetchDescriptor(ctx context.Context, committee *pb.Committee) (*pb.RuntimeDescriptor, error) {
	if committee.GetDescriptorHash() == nil {
		return nil, nil
	}
	return w.ledger.FetchDescriptor(ctx, committee.DescriptorHash)
}
