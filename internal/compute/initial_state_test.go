package compute

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/execution"
	"github.com/maren-ledger/maren/internal/storage/statesync"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const importedRuntime, emptyRuntime = "imported", "empty"

// writeInitialState stores rows as version 0, and returns their root and their upload.
func (c *testCluster) writeInitialState(path string, rows []*pb.Row) (protocol.Hash, *pb.UploadInitialStateRequest) {
	chain := c.Chain.Chain
	restorer, err := store.OpenRestorer(path, chain, store.Options{})
	require.NoError(c.t, err)
	chunk, err := store.ImportRows(chain, protocol.KeyRange{}, rows)
	require.NoError(c.t, err)
	require.NoError(c.t, statesync.NewChunkWriter(restorer).AddChunk(chunk))
	written, err := restorer.FinishImport()
	require.NoError(c.t, err)
	defer func() { require.NoError(c.t, written.Close()) }()
	version := written.AcquireLatest()
	defer version.Release()
	request := &pb.UploadInitialStateRequest{Runtime: importedRuntime}
	request.SaltProof, err = statesync.ProveSalt(version)
	require.NoError(c.t, err)
	request.Data, err = new(statesync.Codec).BuildChunk(version, nil)
	require.NoError(c.t, err)
	return version.Root(), request
}

// listInitialRows returns a valid initial state with one value.
func listInitialRows(t *testing.T, value string) []*pb.Row {
	row := &pb.Row{Key: protocol.EncodeApplicationKey("key"), Value: []byte(value)}
	var checker execution.InitialStateChecker
	require.NoError(t, checker.AddRow(row.Key, row.Value))
	return []*pb.Row{row, {Key: []byte(protocol.ApplicationSecretKey), Value: make([]byte, protocol.SaltSize)}, checker.BuildUsageRow()}
}

// createImportedRuntime makes the hosts run a new runtime with rows and one without, and returns their upload.
func (c *testCluster) createImportedRuntime(rows []*pb.Row) *pb.UploadInitialStateRequest {
	root, request := c.writeInitialState(filepath.Join(c.t.TempDir(), "state"), rows)
	descriptor := proto.CloneOf(c.Genesis.Runtimes[0])
	descriptor.Name = emptyRuntime
	c.PutRow(protocol.TableRuntimes.Key(emptyRuntime), descriptor)
	descriptor.Name, descriptor.InitialStateRoot = importedRuntime, root[:]
	c.PutRow(protocol.TableRuntimes.Key(importedRuntime), descriptor)
	for _, host := range c.hosts {
		registration := c.getRegistration(host.directory.Config.Name)
		registration.Runtimes = []string{emptyRuntime, importedRuntime}
		c.PutRow(protocol.TableNodes.Key(registration.Name), &pb.Node{Registration: registration})
	}
	c.CommitBlock()
	return request
}

func (h *testHost) uploadState(request *pb.UploadInitialStateRequest) (code codes.Code) {
	service := pb.NewModuleServiceClient(h.dial())
	h.cluster.waitUntil("the host runs the runtime", func() bool {
		_, err := service.UploadInitialState(h.cluster.t.Context(), request)
		code = status.Code(err)
		return code != codes.Unavailable && code != codes.FailedPrecondition
	})
	return code
}

// fetchReadyRuntimes waits until the host is ready for the runtime that needs no state.
func (h *testHost) fetchReadyRuntimes() []string {
	stated := &pb.NodeStatus{}
	h.cluster.waitUntil("the host is ready for the empty runtime", func() bool {
		h.cluster.readLedgerRow(protocol.TableStatuses.Key(h.directory.Config.Name), stated)
		return slices.Contains(stated.Statement.GetReadyRuntimes(), emptyRuntime)
	})
	return stated.Statement.ReadyRuntimes
}

func TestHostsAreReadyOnlyWithTheInitialState(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 1)
	upload := c.createImportedRuntime(listInitialRows(t, "1"))
	// The second host starts with another valid state.
	_, otherUpload := c.writeInitialState(c.hosts[1].directory.GetRuntimeDirectory(importedRuntime).GetStatePath(), listInitialRows(t, "2"))
	for _, host := range c.hosts {
		host.start()
	}
	require.Equal(t, codes.PermissionDenied, c.hosts[0].uploadState(otherUpload))
	otherUpload.SaltProof = upload.SaltProof
	require.Equal(t, codes.InvalidArgument, c.hosts[0].uploadState(otherUpload))
	for _, host := range c.hosts {
		require.NotContains(t, host.fetchReadyRuntimes(), importedRuntime)
		require.False(t, host.hasLogged("initial state checked"))
	}

	require.Equal(t, codes.OK, c.hosts[0].uploadState(upload))
	for _, host := range c.hosts {
		host.waitUntilLogged("initial state checked")
		c.waitUntil("the host asks for a seat", func() bool { return slices.Contains(host.fetchReadyRuntimes(), importedRuntime) })
		require.False(t, host.hasLogged("kind=invalid"))
	}
}

func TestHostRefusesAnInitialStateWithARole(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	role := &pb.Row{Key: protocol.EncodeRoleKey(protocol.GeneratePrivateKey().Public(), "admin")}
	upload := c.createImportedRuntime(slices.Insert(listInitialRows(t, "1"), 2, role))
	host := c.hosts[0]
	host.start()
	require.Equal(t, codes.OK, host.uploadState(upload))
	host.waitUntilLogged(`may not hold a row with key_space=\"r\"`)
	require.NotContains(t, host.fetchReadyRuntimes(), importedRuntime)
	require.False(t, host.hasLogged("initial state checked"))
}

// Round 1 can overtake the download of an initial state.
func TestSyncContinuesFromRangesOfRound0(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 100)
	holder, host := c.hosts[0], c.hosts[1]
	require.NoError(t, holder.storeRounds().Close())
	restorer, err := store.OpenRestorer(host.getRuntimeDirectory().GetNextStatePath(), c.Chain.Chain, store.Options{})
	require.NoError(t, err)
	chunk, err := store.ImportRows(c.Chain.Chain, protocol.KeyRange{End: []byte(protocol.ApplicationSecretKey)}, listInitialRows(t, "1")[:1])
	require.NoError(t, err)
	segment := restorer.NewSegment()
	require.NoError(t, errors.Join(segment.AddChunk(chunk), segment.Ingest(), restorer.Close()))
	holder.start()
	host.start()
	host.waitUntilReady()
	require.True(t, host.hasLogged("base_round=100"))
}
