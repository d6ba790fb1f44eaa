package transport

import (
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// smallRequestBytes covers a request that holds only names, keys and numbers.
const smallRequestBytes = 32 << 10

// maxEvidenceBytes covers a header, and a key and a precommit for each validator.
const maxEvidenceBytes = smallRequestBytes + 160*protocol.MaxValidators

// methodBudget says who may call a method, and what bounds the work of its handler. The Server charges
// connections, streams, bytes and decoding to the caller's source for every method.
type methodBudget struct {
	// isPublic admits callers without a registered key. Otherwise they are refused before any decoding.
	isPublic bool
	// maxRequestBytes bounds each received message. 0 means the Server's limit.
	maxRequestBytes int
	// handlerLimit names the budget with which the handler bounds its own work, by operator or account. If
	// it is empty, the Server applies protocol.MaxAnonymousCallRate to the calls and the bytes of their messages.
	handlerLimit string
}

// methodBudgets must list every method. A Server serves no other.
var methodBudgets = map[string]methodBudget{
	pb.LedgerService_ReadLedger_FullMethodName:             {isPublic: true, maxRequestBytes: smallRequestBytes},
	pb.LedgerService_GetRoundProofs_FullMethodName:         {isPublic: true, maxRequestBytes: smallRequestBytes},
	pb.LedgerService_GetValidatorSetChanges_FullMethodName: {isPublic: true, maxRequestBytes: smallRequestBytes},
	pb.LedgerService_GetLatestBlock_FullMethodName:         {isPublic: true, maxRequestBytes: smallRequestBytes},
	pb.LedgerService_Publish_FullMethodName:                {isPublic: true},
	pb.LedgerService_Submit_FullMethodName:                 {handlerLimit: "MaxSubmissionWorkRate"},
	pb.LedgerService_Follow_FullMethodName:                 {maxRequestBytes: smallRequestBytes, handlerLimit: "MaxFeedWorkRate"},

	pb.EvidenceService_GetHighestBlock_FullMethodName: {isPublic: true, maxRequestBytes: smallRequestBytes},
	pb.EvidenceService_ReportBlock_FullMethodName:     {isPublic: true, maxRequestBytes: maxEvidenceBytes},

	pb.AddressService_CheckAddress_FullMethodName: {maxRequestBytes: smallRequestBytes},

	pb.ConsensusService_Push_FullMethodName:              {handlerLimit: "MaxValidatorWorkRate"},
	pb.ConsensusService_FetchTransactions_FullMethodName: {},
	pb.ConsensusService_FetchBlocks_FullMethodName:       {maxRequestBytes: smallRequestBytes},

	pb.SyncService_FetchChunk_FullMethodName:          {handlerLimit: "MaxChunkRequests"},
	pb.SyncService_FetchStoredRounds_FullMethodName:   {maxRequestBytes: smallRequestBytes, handlerLimit: "MaxServingWork"},
	pb.SyncService_FetchSavedProposals_FullMethodName: {maxRequestBytes: smallRequestBytes, handlerLimit: "MaxServingWork"},
	pb.SyncService_FetchConsensusState_FullMethodName: {maxRequestBytes: smallRequestBytes},
	pb.SyncService_FetchFingerprints_FullMethodName:   {maxRequestBytes: smallRequestBytes + protocol.HashSize*protocol.MaxValidators},

	pb.ModuleService_UploadModule_FullMethodName: {isPublic: true},
	pb.ModuleService_FetchModule_FullMethodName:  {maxRequestBytes: smallRequestBytes},
	pb.ModuleService_FetchSchema_FullMethodName:  {isPublic: true, maxRequestBytes: smallRequestBytes},

	pb.ModuleService_UploadInitialState_FullMethodName: {isPublic: true, maxRequestBytes: protocol.MaxEncodedChunkBytes + 2*smallRequestBytes},

	pb.ChannelService_Follow_FullMethodName: {maxRequestBytes: smallRequestBytes},

	pb.PeerService_Deliver_FullMethodName: {handlerLimit: "MaxSeatWork"},

	pb.AttestationService_AttestReads_FullMethodName: {
		maxRequestBytes: 2 * protocol.MaxAttestedQueries * protocol.MaxScopedQueryBytes, handlerLimit: "MaxAttestationWork",
	},

	pb.RuntimeService_ListServedRuntimes_FullMethodName: {isPublic: true, maxRequestBytes: smallRequestBytes},
	pb.RuntimeService_ReadRouting_FullMethodName:        {isPublic: true, maxRequestBytes: smallRequestBytes},
	pb.RuntimeService_Call_FullMethodName:               clientRequestBudget,
	pb.RuntimeService_Session_FullMethodName:            clientRequestBudget,
}

var clientRequestBudget = methodBudget{
	isPublic: true, maxRequestBytes: protocol.MaxClientMessageBytes, handlerLimit: "MaxQueryWork",
}
