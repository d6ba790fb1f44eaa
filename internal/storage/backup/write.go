package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/storage/statesync"
	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

const (
	// startTimeout bounds the wait for the validators, and that for a node which trails them.
	startTimeout = 30 * time.Second
	// chunkTimeout ends a backup whose node has stopped answering.
	chunkTimeout = 5 * time.Minute
	pollInterval = 100 * time.Millisecond

	offlineAdvice = "to back up what the node holds, stop it and add --offline"
)

// Write copies runtime from the running node of nodePath to output, at the round that is finalized at
// the call or a later one. It verifies everything before it writes it.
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
	ledger, err := ledgerclient.New(nodedir.AddEntryPoints(nodePath, genesis), ledgerclient.Options{})
	if err != nil {
		return Summary{}, err
	}
	defer ledger.Close()
	finalizedRound, err := fetchFinalizedRound(ctx, ledger, runtime)
	if err != nil {
		return Summary{}, fmt.Errorf("read the runtime's round from the validators: %w; %s", err, offlineAdvice)
	}
	connections := transport.NewConnections(keys.Node, ledger.GetRegistry)
	defer connections.Close()
	connection, err := connections.Get(config.Name)
	if err != nil {
		return Summary{}, err
	}
	w := writer{
		genesis: genesis, ledger: ledger, runtime: runtime, minRound: max(finalizedRound, 1),
		service: pb.NewSyncServiceClient(connection), modules: pb.NewModuleServiceClient(connection),
	}
	summary, err := w.writeBackup(ctx, output)
	if err != nil {
		return Summary{}, fmt.Errorf("back up runtime=%.64q from node=%s: %w", runtime, config.Name, err)
	}
	return summary, nil
}

// fetchFinalizedRound also gives ledger the registry, and the validator-set changes for the header.
func fetchFinalizedRound(ctx context.Context, ledger *ledgerclient.Client, runtime string) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if _, err := ledger.FetchRegistry(ctx); err != nil {
		return 0, err
	}
	if err := ledger.FetchAllChanges(ctx); err != nil {
		return 0, err
	}
	tip := &pb.RuntimeTip{}
	_, err := ledger.ReadRow(ctx, protocol.TableTips.Key(runtime), tip)
	return tip.Header.GetInput().GetRound(), err
}

type writer struct {
	genesis  *pb.Genesis
	ledger   *ledgerclient.Client
	service  pb.SyncServiceClient
	modules  pb.ModuleServiceClient
	runtime  string
	minRound uint64
}

func (w writer) writeBackup(ctx context.Context, output io.Writer) (Summary, error) {
	header, err := w.fetchHeader(ctx)
	if err != nil {
		return Summary{}, err
	}
	var codec statesync.Codec
	return writeChunks(w.genesis, header, output, func(request *pb.ChunkRequest) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, chunkTimeout)
		defer cancel()
		_, data, err := codec.FetchChunk(ctx, w.service, request)
		return data, err
	})
}

func writeChunks(genesis *pb.Genesis, header *pb.BackupHeader, output io.Writer, fetchChunk func(*pb.ChunkRequest) ([]byte, error)) (Summary, error) {
	v, err := newVerifier(genesis, header)
	if err != nil {
		return Summary{}, err
	}
	if _, err := protodelim.MarshalTo(output, header); err != nil {
		return Summary{}, err
	}
	for !v.isComplete {
		data, err := fetchChunk(&pb.ChunkRequest{
			Runtime: v.summary.Runtime, Start: v.remainder.Start, MaxBytes: protocol.MaxChunkBytes, Version: v.summary.Round,
		})
		if err == nil {
			err = v.verifyChunk(data)
		}
		if err == nil {
			_, err = protodelim.MarshalTo(output, &pb.BackupChunk{Data: data})
		}
		if err != nil {
			return Summary{}, err
		}
	}
	return v.summary, nil
}

// retainState makes the node retain its newest state, once that has reached minRound.
func (w writer) retainState(ctx context.Context) (*pb.ChunkHeader, error) {
	for deadline := time.Now().Add(startTimeout); ; {
		retained, _, err := new(statesync.Codec).FetchChunk(ctx, w.service, &pb.ChunkRequest{Runtime: w.runtime, MinVersion: 1, Retain: true})
		if err != nil || retained.Version >= w.minRound {
			return retained, err
		}
		if time.Now().After(deadline) {
			return nil, fmt.Errorf("the node holds round=%d, but round=%d is finalized: wait until it is ready, or, %s", retained.Version, w.minRound, offlineAdvice)
		}
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
}

func (w writer) fetchHeader(ctx context.Context) (*pb.BackupHeader, error) {
	ctx, cancel := context.WithTimeout(ctx, chunkTimeout)
	defer cancel()
	retained, err := w.retainState(ctx)
	if err != nil {
		return nil, err
	}
	stored, err := w.fetchRound(ctx, retained.Version)
	if err != nil {
		return nil, err
	}
	proven, err := w.ledger.ResolveRound(ctx, w.runtime, retained.Version, stored.Proof)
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
	return buildHeader(w.genesis, stored, proven, modules), nil
}

// fetchRound returns only the validators' proof if the node lacks the round's data.
func (w writer) fetchRound(ctx context.Context, number uint64) (*pb.StoredRound, error) {
	stored, err := w.service.FetchStoredRounds(ctx, &pb.StoredRoundsRequest{Runtime: w.runtime, FirstRound: number, RoundCount: 1})
	switch {
	case status.Code(err) == codes.NotFound:
		rounds, proofErr := w.ledger.FetchRounds(ctx, w.runtime, number, 1)
		if proofErr != nil {
			return nil, errors.Join(err, proofErr)
		}
		return &pb.StoredRound{Proof: rounds[0].Proof}, nil
	case err != nil:
		return nil, err
	case len(stored.Rounds) != 1:
		return nil, fmt.Errorf("got round_count=%d, expected 1", len(stored.Rounds))
	}
	return stored.Rounds[0], nil
}

func buildHeader(genesis *pb.Genesis, round *pb.StoredRound, proven *verify.Round, modules []*pb.BackupModule) *pb.BackupHeader {
	return &pb.BackupHeader{
		FormatVersion: formatVersion, ChainId: genesis.ChainId, Round: round,
		ValidatorSetChanges: proven.BuildReceipt(nil).ValidatorSetChanges,
		Modules:             modules,
	}
}

// fetchModules returns the node's modules of a round's descriptor and of those that follow it. It
// requires the one that the next round needs. The node may never have run the others.
func (w writer) fetchModules(ctx context.Context, ofRound *pb.RuntimeDescriptor) ([]*pb.BackupModule, error) {
	sealed, err := ledger.ReadSealedDescriptors(ctx, w.ledger, w.runtime)
	if err != nil {
		return nil, err
	}
	required := cmp.Or(sealed.Current, ofRound)
	var modules []*pb.BackupModule
	isRequested := map[string]bool{}
	for _, descriptor := range []*pb.RuntimeDescriptor{required, ofRound, sealed.Next, w.ledger.GetRegistry().Runtimes[w.runtime]} {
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
