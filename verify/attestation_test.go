package verify_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

const attestationVectorsPath = "testdata/attestation_vectors.json"

// attestationFile and attestationVector are specified in docs/scoped-reads.md.
type attestationFile struct {
	Genesis message[*pb.Genesis] `json:"genesis"`
	Vectors []attestationVector  `json:"vectors"`
}

type attestationVector struct {
	Name        string                         `json:"name"`
	Valid       bool                           `json:"valid"`
	Committees  message[*pb.RuntimeCommittees] `json:"committees"`
	Request     message[*pb.Request]           `json:"request"`
	Response    message[*pb.Response]          `json:"response"`
	Expected    message[*pb.ScopedAnswer]      `json:"expected,omitzero"`
	GoErrorText string                         `json:"go_error,omitzero"`
}

func (v attestationVector) evaluateVector(t *testing.T, lightClient *verify.LightClient) (*pb.ScopedAnswer, error) {
	round, err := lightClient.ResolveRound(v.Response.Value.RoundProof)
	require.NoError(t, err)
	request := v.Request.Value
	return round.CheckAttestedAnswer(v.Committees.Value, request.ScopedQuery, request.MinRound, v.Response.Value.GetAttested())
}

func TestPublishedAttestationVectors(t *testing.T) {
	if *rewriteVectors {
		encoded := bytes.ReplaceAll(encodeJSON(t, generateAttestationVectors(t)), []byte(`{"name":`), []byte("\n"+`{"name":`))
		require.NoError(t, os.WriteFile(attestationVectorsPath, append(encoded, '\n'), 0o644))
	}
	encoded, err := os.ReadFile(attestationVectorsPath)
	require.NoError(t, err)
	var file attestationFile
	require.NoError(t, json.Unmarshal(encoded, &file))
	require.Greater(t, len(file.Vectors), 20)
	sharedClient := newLightClient(t, file.Genesis.Value)
	for _, v := range file.Vectors {
		// The verdict must not depend on which signatures are cached.
		for _, lightClient := range []*verify.LightClient{newLightClient(t, file.Genesis.Value), sharedClient} {
			answer, err := v.evaluateVector(t, lightClient)
			if v.Valid {
				require.NoError(t, err, v.Name)
				require.Equal(t, protocol.Marshal(v.Expected.Value), protocol.Marshal(answer), v.Name)
			} else {
				require.ErrorContains(t, err, v.GoErrorText, v.Name)
			}
		}
	}
}

// attestationGenerator has a runtime "claims" with a committee of 3+2, three reserve seats, and three claims of one provider.
type attestationGenerator struct {
	*mocknet.Chain
	committees *pb.RuntimeCommittees
	provider   *protocol.PrivateKey
}

const primarySeats protocol.SeatSet = 0b111

func newAttestationGenerator(t *testing.T) attestationGenerator {
	chain := mocknet.NewChain(t, ledgertest.Config{
		Runtimes: []string{"claims", "kv"}, ComputeNodeCount: 8, ProtocolVersion: 2,
		EditDescriptor: func(descriptor *pb.RuntimeDescriptor) {
			descriptor.Code = &pb.RuntimeDescriptor_Builtin{Builtin: descriptor.Name}
			protocol.SetNetworkVersions(descriptor, &pb.LedgerSummary{ProtocolVersion: 2})
		},
	}, func() time.Time { return time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC) })
	g := attestationGenerator{chain, chain.ElectCommittee("claims", 7, 3, 2), chain.GrantRoles("claims", "provider:north")}
	g.SubmitClaims(g.provider, "north", "acme", "c1", "c2", "c3")
	return g
}

func (g attestationGenerator) signQuery(key *protocol.PrivateKey, query *pb.ScopedQuery, nonce byte) *pb.Signed {
	return g.Chain.Chain.SignMessage(key, protocol.DomainScopedQuery, &pb.ScopedQuery{
		Runtime: "claims", Account: key.PublicBytes(), Nonce: bytes.Repeat([]byte{nonce}, protocol.NonceSize),
		ExpiryUnixMs: 1_798_761_780_000, Kind: query.Kind,
	})
}

func (g attestationGenerator) buildVector(key *protocol.PrivateKey, query *pb.ScopedQuery, seats protocol.SeatSet) attestationVector {
	signed := g.signQuery(key, query, 1)
	return attestationVector{
		Committees: wrapMessage(editCopy(g.committees, func(*pb.RuntimeCommittees) {})),
		Request:    wrapMessage(&pb.Request{Runtime: "claims", ScopedQuery: signed}),
		Response:   wrapMessage(editCopy(g.AttestQuery("claims", signed, seats), func(r *pb.Response) { r.GetAttested().Freshness = nil })),
	}
}

func newRowQuery(keys protocol.KeyRange, limit uint32, round uint64) *pb.ScopedQuery {
	return &pb.ScopedQuery{Kind: &pb.ScopedQuery_Rows{Rows: &pb.RowQuery{Start: keys.Start, End: keys.End, Limit: limit, Round: round}}}
}

func generateAttestationVectors(t *testing.T) attestationFile {
	const wrongSignature = "does not cover"
	g := newAttestationGenerator(t)
	file := attestationFile{Genesis: wrapMessage(g.Genesis)}
	addVector := func(name, errorText string, v attestationVector) {
		v.Name, v.GoErrorText, v.Valid = name, errorText, errorText == ""
		v.Expected.Value, _ = v.evaluateVector(t, newLightClient(t, g.Genesis))
		file.Vectors = append(file.Vectors, v)
	}
	otherPayer := g.GrantRoles("claims", "payer:other")
	ownClaims := protocol.NewPrefixRange([]byte("claim/north/"))
	scan := newRowQuery(ownClaims, 10, 0)
	events := &pb.ScopedQuery{Kind: &pb.ScopedQuery_Events{Events: &pb.EventQuery{FirstRound: 1}}}
	addVector("whole range", "", g.buildVector(g.provider, scan, primarySeats))
	addVector("page of an earlier round", "", g.buildVector(g.provider, newRowQuery(ownClaims, 2, 3), primarySeats))
	addVector("hidden row", "", g.buildVector(otherPayer, newRowQuery(protocol.NewPointRange([]byte("claim/north/c1")), 1, 0), primarySeats))
	addVector("events", "", g.buildVector(g.provider, events, primarySeats))
	for _, seats := range []protocol.SeatSet{0b11001, 0b11111, 0b11100011} {
		addVector(fmt.Sprintf("quorum of seats %b", seats), "", g.buildVector(g.provider, scan, seats))
	}
	for _, seats := range []protocol.SeatSet{0, 0b11, 0b1100011} {
		addVector(fmt.Sprintf("no quorum of seats %b", seats), "attesting seat", g.buildVector(g.provider, scan, seats))
	}

	rounds := g.ListRounds("claims")
	type parts struct {
		*pb.AttestedAnswer
		committees *pb.RuntimeCommittees
		request    *pb.Request
		response   *pb.Response
	}
	for _, alteration := range []struct {
		name, errorText string
		apply           func(parts)
	}{
		{"omitted rows", wrongSignature, func(p parts) { p.Answer = protocol.Marshal(&pb.ScopedAnswer{Complete: true}) }},
		{"another nonce", wrongSignature, func(p parts) { p.request.ScopedQuery = g.signQuery(g.provider, scan, 2) }},
		{"another account", wrongSignature, func(p parts) { p.request.ScopedQuery = g.signQuery(otherPayer, scan, 1) }},
		{"another round's proof", wrongSignature, func(p parts) { p.response.Round, p.response.RoundProof = 3, rounds[3].Proof }},
		{"another runtime's proof", "runtime=kv", func(p parts) { p.response.Round, p.response.RoundProof = 1, g.ListRounds("kv")[1].Proof }},
		{"below min_round", "min_round", func(p parts) { p.request.MinRound = p.response.Round + 1 }},
		{"previous epoch", "current_epoch=8", func(p parts) { p.committees.Current.Epoch++ }},
		{"relabeled epoch", wrongSignature, func(p parts) { p.committees.Current.Epoch, p.Epoch = 8, 8 }},
		{"repeated seat", "repeated", func(p parts) { p.Attestations[2] = p.Attestations[1] }},
		{"relabeled seat", wrongSignature, func(p parts) { p.Attestations[2].Seat = 3 }},
		{"seat above 63", "out of range", func(p parts) { p.Attestations[2].Seat += 64 }},
		{"revoked seat", "revoked", func(p parts) { p.committees.Current.RevokedSeats = 0b10 }},
		{"convicted seat", "convicted", func(p parts) {
			p.committees.Convictions = []*pb.Conviction{{Operator: p.committees.Current.Members[0].Operator}}
		}},
		{"altered path", wrongSignature, func(p parts) { p.Attestations[2].Path.Siblings[0] ^= 1 }},
		{"missing path", "merkle path", func(p parts) { p.Attestations[0].Path = nil }},
		{"altered signature", wrongSignature, func(p parts) { p.Attestations[1].Signature[0] ^= 1 }},
		{"page of another round than the query's", "expected 3", func(p parts) {
			chain := g.Chain.Chain
			p.request.ScopedQuery = g.signQuery(g.provider, newRowQuery(ownClaims, 10, 3), 1)
			queryHash := chain.Hash(protocol.DomainScopedQuery, p.request.ScopedQuery.Body)
			headerHash := chain.HashHeader(rounds[p.response.Round].Data.Header)
			p.Attestations = g.SignLeaf(chain.HashAttestationLeaf(p.Epoch, headerHash, queryHash, p.Answer), primarySeats)
		}},
	} {
		v := g.buildVector(g.provider, scan, primarySeats)
		alteration.apply(parts{v.Response.Value.GetAttested(), v.Committees.Value, v.Request.Value, v.Response.Value})
		addVector(alteration.name, alteration.errorText, v)
	}

	g.committees.Current.QuorumRule = pb.QuorumRule_QUORUM_RULE_MARGIN
	for _, seats := range []protocol.SeatSet{primarySeats, 0b10000111, 0b11110, 0b11111000} {
		addVector(fmt.Sprintf("margin quorum of seats %b", seats), "", g.buildVector(g.provider, scan, seats))
	}
	for _, seats := range []protocol.SeatSet{0b1110, 0b11001, 0b101110, 0b11110000} {
		addVector(fmt.Sprintf("no margin quorum of seats %b", seats), "attesting seat", g.buildVector(g.provider, scan, seats))
	}
	return file
}
