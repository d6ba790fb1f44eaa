package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/storage/trie"
	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// streamRecordingTime is how long a party listens to a call that does not end.
const streamRecordingTime = 3 * time.Second

// party records every byte that it can obtain about the runtime "claims".
type party struct {
	account *protocol.PrivateKey
	// node names the node whose key and files the party has, if any.
	node string

	mutex    sync.Mutex
	received []byte
}

// disclosureTest has one secret claim of the provider north, alone in its round.
type disclosureTest struct {
	*network
	chain    *protocol.Chain
	registry *protocol.Registry
	secret   *client.Result
	rows     []client.Entry
}

func (p *party) recordCall(ctx context.Context, connection *grpc.ClientConn, method protoreflect.MethodDescriptor, request proto.Message) {
	ctx, cancel := context.WithTimeout(ctx, streamRecordingTime)
	defer cancel()
	var received []byte
	name := fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name())
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, name)
	if err == nil {
		err = stream.SendMsg(request)
	}
	for err == nil {
		response := dynamicpb.NewMessage(method.Output())
		err = stream.RecvMsg(response)
		received = append(received, protocol.Marshal(response)...)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.received = slices.Concat(p.received, received, []byte(err.Error()))
}

// listMethods returns every method of every service, so that the test also covers future ones.
func listMethods() (methods []protoreflect.MethodDescriptor) {
	protoregistry.GlobalFiles.RangeFilesByPackage("maren.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			for index := range service.Methods().Len() {
				methods = append(methods, service.Methods().Get(index))
			}
		}
		return true
	})
	return methods
}

// buildRequest asks any method for the secret round, by the names of its fields.
func (d *disclosureTest) buildRequest(method protoreflect.MethodDescriptor) proto.Message {
	request := dynamicpb.NewMessage(method.Input())
	for name, value := range map[protoreflect.Name]any{
		"runtime": "claims", "runtimes": "claims", "first_round": d.secret.Round, "round_count": uint32(1), "max_bytes": uint32(1 << 20),
	} {
		if field := method.Input().Fields().ByName(name); field != nil && field.IsList() {
			request.Mutable(field).List().Append(protoreflect.ValueOf(value))
		} else if field != nil {
			request.Set(field, protoreflect.ValueOf(value))
		}
	}
	return request
}

// listClientRequests asks a node for the secret, its neighbors, a receipt and a proof of non-execution.
func (d *disclosureTest) listClientRequests(key *protocol.PrivateKey, node string) (requests []*pb.Request) {
	expiryUnixMs, nonce := time.Now().Add(time.Minute).UnixMilli(), make([]byte, protocol.NonceSize)
	credential := d.chain.SignMessage(key, protocol.DomainCredential, &pb.Credential{
		Account: key.PublicBytes(), Runtime: "claims", Node: node, ExpiryUnixMs: expiryUnixMs,
	})
	addBothForms := func(request *pb.Request, query *pb.ScopedQuery) {
		signed := d.chain.SignMessage(key, protocol.DomainScopedQuery, &pb.ScopedQuery{
			Runtime: "claims", Account: key.PublicBytes(), Nonce: nonce, ExpiryUnixMs: expiryUnixMs, Kind: query.Kind,
		})
		requests = append(requests, request, &pb.Request{Kind: request.Kind, ScopedQuery: signed})
	}
	ranges := []protocol.KeyRange{{}, protocol.NewPrefixRange([]byte("claim/south/")), protocol.NewPrefixRange([]byte("service/south/"))}
	for _, row := range d.rows {
		ranges = append(ranges, protocol.NewPrefixRange([]byte(strings.SplitAfter(row.Key, "north/")[0])))
	}
	for _, keys := range append(ranges, protocol.NewPointRange([]byte("claim/north/c1"))) {
		addBothForms(
			&pb.Request{Kind: &pb.Request_Read{Read: &pb.ReadRequest{Credential: credential, Start: keys.Start, End: keys.End, Limit: 10}}},
			&pb.ScopedQuery{Kind: &pb.ScopedQuery_Rows{Rows: &pb.RowQuery{Start: keys.Start, End: keys.End, Limit: 10}}})
	}
	addBothForms(
		&pb.Request{Kind: &pb.Request_Outcomes{Outcomes: &pb.OutcomesRequest{Credential: credential, Round: d.secret.Round}}},
		&pb.ScopedQuery{Kind: &pb.ScopedQuery_Events{Events: &pb.EventQuery{FirstRound: 1}}})
	receipt := &pb.ReceiptRequest{Credential: credential, TransactionId: d.secret.TransactionID[:]}
	requests = append(requests, &pb.Request{Kind: &pb.Request_Receipt{Receipt: receipt}})
	for _, lifetime := range []time.Duration{-time.Minute, time.Minute} {
		transaction := d.chain.SignMessage(key, protocol.DomainTransaction, &pb.TransactionBody{
			Runtime: "claims", Account: key.PublicBytes(), Nonce: nonce, ExpiryUnixMs: time.Now().Add(lifetime).UnixMilli(),
		})
		requests = append(requests, &pb.Request{Kind: &pb.Request_Submit{Submit: &pb.SubmitRequest{Transaction: transaction, ProveExpiry: true}}})
	}
	return requests
}

// probeNodes sends every request to one host and one validator.
func (d *disclosureTest) probeNodes(p *party) {
	var nodeKey *protocol.PrivateKey
	if p.node != "" {
		keys, err := nodedir.ReadKeys(d.getNodePath(p.node))
		require.NoError(d.t, err)
		nodeKey = keys.Node
	}
	var calls sync.WaitGroup
	for _, node := range []string{"compute-0", "validator-0"} {
		connection, err := transport.Dial(d.registry.Nodes[node].Registration, nodeKey)
		require.NoError(d.t, err)
		d.t.Cleanup(func() { assert.NoError(d.t, connection.Close()) })
		for _, method := range listMethods() {
			calls.Go(func() { p.recordCall(d.t.Context(), connection, method, d.buildRequest(method)) })
			if method.FullName() != "maren.v1.RuntimeService.Call" {
				continue
			}
			for _, request := range d.listClientRequests(p.account, node) {
				request.Runtime, request.MinRound = "claims", d.secret.Round
				calls.Go(func() { p.recordCall(d.t.Context(), connection, method, request) })
			}
		}
	}
	calls.Wait()
}

// listGuessedHashes returns the hashes of someone who has guessed everything but the salts.
func (d *disclosureTest) listGuessedHashes(expiryUnixMs int64) map[string]protocol.Hash {
	outcome := proto.CloneOf(d.secret.Outcome)
	outcome.Salt = nil
	hashes := map[string]protocol.Hash{"hash of the outcome": d.chain.Hash(protocol.DomainOutcomeLeaf, protocol.Marshal(outcome))}
	hasher, writeLog := trie.NewHasher(d.chain), &pb.WriteLog{}
	for index, row := range d.rows {
		key := protocol.EncodeApplicationKey(row.Key)
		hashes[fmt.Sprint("hash of value ", index)] = hasher.HashValue(row.Value)
		hashes[fmt.Sprint("hash of row ", index)] = hasher.HashLeaf(key, hasher.HashValue(row.Value))
		writeLog.Writes = append(writeLog.Writes, &pb.Write{Key: key, Value: row.Value})
	}
	writeLog.Writes = append(writeLog.Writes, &pb.Write{Key: protocol.EncodeExecutedKey(expiryUnixMs, d.secret.TransactionID)})
	hashes["hash of the write log"] = d.chain.Hash(protocol.DomainWriteLog, protocol.Marshal(writeLog))
	return hashes
}

func TestEachPartyLearnsOnlyWhatItMay(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "--compute-nodes", "4", "--committee", "2+1", "--epoch", "1h")
	networkClient, keys := n.openClient(client.Options{})
	ledger, err := ledgerclient.New(keys.Genesis, ledgerclient.Options{})
	require.NoError(t, err)
	defer ledger.Close()
	for _, grant := range [][]string{{"rival", "provider:south"}, {"rival", "payer:zenith"}, {"revoked", "auditor"}, {"auditor", "auditor"}} {
		n.run("role", "grant", "claims", grant[0], grant[1])
	}
	n.run("role", "revoke", "claims", "revoked", "auditor")
	suspension := &pb.GovernanceAction{Kind: &pb.GovernanceAction_SuspendNode{SuspendNode: "compute-3"}}
	_, err = governance.Enact(t.Context(), ledger, keys.Keyring, "remove a host", suspension)
	require.NoError(t, err)
	// A node that proves a later round has seen the suspension.
	for _, node := range []string{"compute-0", "compute-1", "compute-2"} {
		n.run("tx", "claims", "submit", string(newClaimCall("south", node, "zenith", "own-"+node).Args), "--account", "rival", "--node", node)
	}

	n.run("role", "grant", "claims", "north", "provider:north")
	patient, north := rand.Text(), keys.GetAccountKey("north")
	d := &disclosureTest{network: n, chain: ledger.LightClient().Chain(), registry: ledger.GetRegistry()}
	transaction, err := networkClient.SignTransaction(north, newClaimCall("north", "c1", "acme", patient))
	require.NoError(t, err)
	d.secret, err = networkClient.SubmitTransaction(t.Context(), transaction)
	require.NoError(t, err)
	page, err := networkClient.ReadPrefix(t.Context(), keys.GetAccountKey("auditor"), client.PrefixQuery{Runtime: "claims"})
	require.NoError(t, err)
	d.rows = slices.DeleteFunc(page.Entries, func(entry client.Entry) bool { return !strings.Contains(entry.Key, "/north/") })
	secrets := map[string][]byte{"patient": []byte(patient), "account": north.PublicBytes(), "role": []byte("provider:north")}
	for name, hash := range d.listGuessedHashes(transaction.Body.ExpiryUnixMs) {
		secrets[name] = hash[:]
	}

	// Each party must find what it may see, which shows that the recording works.
	for _, test := range []struct {
		account, node string
		expected      []byte
	}{
		{"auditor", "", secrets["patient"]},
		{"current host", "compute-1", secrets["patient"]},
		{"rival", "", []byte("own-compute-0")},
		{"stranger", "", d.secret.StateRoot[:]},
		{"revoked", "", d.secret.StateRoot[:]},
		{"validator", "validator-1", d.secret.StateRoot[:]},
		{"removed host", "compute-3", d.secret.StateRoot[:]},
	} {
		p := &party{account: keys.GetAccountKey(test.account), node: test.node}
		d.probeNodes(p)
		assert.True(t, bytes.Contains(p.received, test.expected), "party=%q has not received what it may see", test.account)
		if bytes.Equal(test.expected, secrets["patient"]) {
			continue
		}
		if p.node != "" {
			n.run("devnet", "kill", p.node) // Its files then stay as they are.
		}
		for name, secret := range secrets {
			assert.False(t, bytes.Contains(p.received, secret), "party=%q has received the %s", test.account, name)
			if p.node != "" {
				assert.Empty(t, findFiles(t, n.getNodePath(p.node), secret), "party=%q has stored the %s", test.account, name)
			}
		}
	}
}
