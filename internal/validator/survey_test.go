package validator

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestValidatorWaitsUntilItsClockReachesMinEvidenceTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		v := &validator{directory: &nodedir.Directory{Genesis: &pb.Genesis{}}, logger: slog.New(slog.NewTextHandler(&log, nil))}
		minTime := time.Now().Add(time.Minute)
		v.directory.Config.Validator.MinEvidenceTimeUnixSeconds = minTime.Unix()
		require.NoError(t, v.waitForStartTime(t.Context()))
		require.WithinRange(t, time.Now(), minTime, minTime.Add(surveyInterval))
		require.Contains(t, log.String(), "waiting for min_evidence_time_unix_s")
	})
}

func TestSurveyAtAnActivationBlockCountsTheRotatedValidator(t *testing.T) {
	network := mocknet.Start(t)
	latest := network.CommitBlock().Signed
	network.SetFault(func(request proto.Message, answer func() proto.Message) proto.Message {
		if _, isSurvey := request.(*pb.GetLatestBlockRequest); isSurvey {
			return &pb.GetLatestBlockResponse{Block: latest}
		}
		return answer()
	}, network.Validators...)
	network.Nodes[network.Validators[3]].Stop()

	var newKeys [][]byte
	for _, name := range network.Validators {
		newKeys = append(newKeys, network.NodeKeys[name].Consensus.PublicBytes())
	}
	oldKeys := slices.Clone(newKeys)
	oldKeys[1] = network.DeriveKey("replaced").PublicBytes()
	activation := proto.CloneOf(latest)
	activation.Header.Height--
	chain := secondChain{timeOffsets: []time.Duration{0}, activatedKeys: newKeys}
	v := chain.buildValidator(t, network.Genesis, &pb.BlockEvidence{Block: activation, ConsensusKeys: oldKeys})
	v.name = network.Validators[0]
	v.directory.Keys = network.NodeKeys[v.name]
	rows, err := protocol.ListGenesisRows(network.Genesis)
	require.NoError(t, err)
	require.NoError(t, v.registry.storeRows(rows, activation.Header.Height))

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	require.NoError(t, v.surveyValidators(ctx, func() bool { return true }))
}
