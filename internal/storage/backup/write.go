package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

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
	w := writer{genesis: genesis, ledger: ledger, service: pb.NewSyncServiceClient(connection), runtime: runtime}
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
	return &pb.BackupHeader{
		FormatVersion: formatVersion, ChainId: w.genesis.ChainId, Round: stored.Rounds[0], ValidatorSetChanges: proven.BuildReceipt(nil).ValidatorSetChanges,
	}, nil
}
