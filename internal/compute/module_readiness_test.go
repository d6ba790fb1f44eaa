package compute

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const emptyModule = "\x00asm\x01\x00\x00\x00\x01\x04\x01\x60\x00\x00\x03\x02\x01\x00\x07\x11\x01\x0dmaren_execute\x00\x00\x0a\x04\x01\x02\x00\x0b"

// startModuleCluster returns two stopped hosts with the state, a descriptor that names emptyModule, and committees with
// that descriptor. Neither the registry nor the ledger's committees name the module yet.
func startModuleCluster(t *testing.T) (*testCluster, *pb.RuntimeDescriptor, *pb.RuntimeCommittees) {
	c := startCluster(t, 2, 20)
	for _, host := range c.hosts {
		host.storeLog(storedLog{rounds: listRange(1, 20)})
	}
	descriptor := &pb.RuntimeDescriptor{}
	c.readLedgerRow(protocol.TableRuntimes.Key("kv"), descriptor)
	wasmHash := c.Chain.Chain.Hash(protocol.DomainWasm, []byte(emptyModule))
	descriptor.Code = &pb.RuntimeDescriptor_WasmHash{WasmHash: wasmHash[:]}
	protocol.SetLatestVersions(descriptor)
	descriptorHash := c.Chain.Chain.Hash(protocol.DomainDescriptor, protocol.Marshal(descriptor))
	c.PutRow(protocol.TableDescriptors.Key(descriptorHash.String()), descriptor)
	return c, descriptor, &pb.RuntimeCommittees{Current: &pb.Committee{Epoch: 1, Quorum: 2, DescriptorHash: descriptorHash[:]}}
}

func TestHostIsUnreadyAndNoCopyUntilItHoldsTheCodeInForce(t *testing.T) {
	t.Parallel()
	t.Run("running", func(t *testing.T) { testHostWithoutCodeInForce(t, 0) })
	t.Run("retired", func(t *testing.T) { testHostWithoutCodeInForce(t, 1) })
}

func testHostWithoutCodeInForce(t *testing.T, retiredHeight uint64) {
	t.Parallel()
	c, descriptor, committees := startModuleCluster(t)
	committees.RetiredHeight = retiredHeight
	c.PutRow(protocol.TableCommittees.Key("kv"), committees)
	holder, newcomer := c.hosts[0], c.hosts[1]
	newcomer.start()
	newcomer.waitUntilLogged("msg=serving")
	require.Never(t, func() bool { return newcomer.isReady() || newcomer.isAskingForSeat() }, 2*time.Second, 20*time.Millisecond)

	path := nodedir.GetModulePath(holder.directory.Path, protocol.Hash(descriptor.GetWasmHash()))
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, []byte(emptyModule), 0o600))
	holder.start()
	newcomer.waitUntilReady()
	if retiredHeight == 0 {
		require.Contains(t, newcomer.getLog(), "module compiled")
	}
	c.waitUntil("the host asks for a seat", newcomer.isAskingForSeat)
}

func TestHostThatCannotReadTheDescriptorInForceIsNoCopy(t *testing.T) {
	t.Parallel()
	c, _, committees := startModuleCluster(t)
	c.PutRow(protocol.TableCommittees.Key("kv"), committees)
	c.SetFault(func(request proto.Message, answer func() proto.Message) proto.Message {
		if read, isRead := request.(*pb.ReadLedgerRequest); isRead && bytes.HasPrefix(read.Start, protocol.TableDescriptors.Key("")) {
			return &pb.ReadLedgerResponse{}
		}
		return answer()
	}, c.Validators...)
	host, startTime := c.hosts[0], time.Now()
	host.start()
	host.waitUntilLogged("ledger state skipped")
	c.waitUntil("the host publishes a statement", func() bool {
		return host.getStatement() != nil
	})
	require.False(t, host.isAskingForSeat())
	require.GreaterOrEqual(t, time.Since(startTime), descriptorWaitTimeout, "a short failure must not withdraw a restarted host")
}

// The request for a seat lets an upgrade replace the lost code.
func TestHostsAskForSeatsButAreUnreadyIfAllLackTheCodeInForce(t *testing.T) {
	t.Parallel()
	c, _, committees := startModuleCluster(t)
	c.PutRow(protocol.TableCommittees.Key("kv"), committees)
	for _, host := range c.hosts {
		host.start()
	}
	for _, host := range c.hosts {
		host.waitUntilLogged("msg=serving")
		c.waitUntil("the host asks for a seat", host.isAskingForSeat)
	}
	require.Never(t, c.hosts[0].isReady, 2*time.Second, 20*time.Millisecond)

	_, err := pb.NewModuleServiceClient(c.hosts[0].dial()).UploadModule(t.Context(), &pb.UploadModuleRequest{Runtime: "kv", Code: []byte(emptyModule)})
	require.NoError(t, err)
	for _, host := range c.hosts {
		host.waitUntilReady()
	}
}

func TestHostIsReadyWithoutPendingCodeOrARetiredRuntimesLostCode(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"pending", "retired"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, descriptor, committees := startModuleCluster(t)
			c.PutRow(protocol.TableRuntimes.Key("kv"), descriptor)
			if name == "retired" {
				committees.RetiredHeight = 1
				c.PutRow(protocol.TableCommittees.Key("kv"), committees)
				c.hosts[1].start()
			}
			c.hosts[0].start()
			c.hosts[0].waitUntilLogged("waiting for a module")
			c.hosts[0].waitUntilReady()
			c.waitUntil("the host asks for a seat", c.hosts[0].isAskingForSeat)
		})
	}
}

func TestAuditingHostThatWaitsForItsModuleDoesNotAdviseSkippingRounds(t *testing.T) {
	t.Parallel()
	c, _, committees := startModuleCluster(t)
	c.PutRow(protocol.TableCommittees.Key("kv"), committees)
	c.finalizeRounds(21)
	host := c.hosts[0]
	host.directory.Config.Compute.Audit = true
	host.start()
	host.waitUntilLogged(`msg="audit `)
	require.Contains(t, host.getLog(), "audit waits for a module")
	require.NotContains(t, host.getLog(), "audit cannot continue")
}

func TestHostThatHoldsTheEnactedCodeAwaitsNoStoppedPeerForTheCodeInForce(t *testing.T) {
	t.Parallel()
	const enactedModule = emptyModule + "\x00\x02\x01x"
	c, descriptor, committees := startModuleCluster(t)
	c.PutRow(protocol.TableCommittees.Key("kv"), committees)
	enactedHash := c.Chain.Chain.Hash(protocol.DomainWasm, []byte(enactedModule))
	descriptor.Code = &pb.RuntimeDescriptor_WasmHash{WasmHash: enactedHash[:]}
	c.PutRow(protocol.TableRuntimes.Key("kv"), descriptor)
	host := c.hosts[0]
	host.start()
	host.waitUntilLogged("msg=serving")
	host.waitUntilLogged("waiting for a module")

	_, err := pb.NewModuleServiceClient(host.dial()).UploadModule(t.Context(), &pb.UploadModuleRequest{Runtime: "kv", Code: []byte(enactedModule)})
	require.NoError(t, err)
	c.waitUntil("the host asks for a seat", host.isAskingForSeat)
	require.False(t, host.isReady())
}
