package ledger

import (
	"fmt"

	"github.com/maren-ledger/maren/protocol"
)

// formatVersion is the version of the state and of each transcript in it.
const formatVersion = 1

// The tables that only this package reads. Each comment gives the row's name and value.
const (
	tableFormat   protocol.LedgerTable = "format"   // "": LedgerFormat
	tableBeacon   protocol.LedgerTable = "beacon"   // "": BeaconProgress
	tableUsedKeys protocol.LedgerTable = "key/"     // public key: the registry row that has or had it
	tableRetired  protocol.LedgerTable = "retired/" // runtime: nothing, or its last descriptor's hash if protocol 3 unregistered it
	tableUsage    protocol.LedgerTable = "usage/"   // operator: OperatorUsage

	// Protocol 1 has none of the remaining tables.

	tableCreations      protocol.LedgerTable = "created/"   // runtime before its first committee: WaitStart
	tableFirstSealDelay protocol.LedgerTable = "first-seal" // "": WaitStart
	tableNodeNames      protocol.LedgerTable = "name/"      // node: NodeNameUse
	tableNonceKeys      protocol.LedgerTable = "nonce/"     // validator: the pending consensus key that has signed a nonce
	tableQuotas         protocol.LedgerTable = "quota/"     // quota/operator: QuotaUsage
	tableTipSigners     protocol.LedgerTable = "signers/"   // runtime: TipSigners

	// Only protocol 3 has these tables.

	tableOpenProbes     protocol.LedgerTable = "probe/"           // runtime whose probe is younger than probeRetention: WaitStart
	tableProbeIntervals protocol.LedgerTable = "probe-intervals/" // runtime with an open probe: a byte with the index of each interval that had a block
	tableNonceWaits     protocol.LedgerTable = "nonce-wait/"      // validator that has delayed or missed an activation: WaitStart
	tableOldKeyUses     protocol.LedgerTable = "old-key-use/"     // validator whose replaced node key has signed a statement: WaitStart
	tableSuccessors     protocol.LedgerTable = "successor/"       // validator whose removal waits for a nonce: the name of its successor

	// Only protocol 4 has these tables.

	tableElectionRequests protocol.LedgerTable = "election-request/" // runtime whose creation or new admins await a seal: nothing
	tableConfirmations    protocol.LedgerTable = "confirmed/"        // consensus key whose validator has sent a statement since the seal: nothing
)

// encodeHeaderHashKey returns the key of a round's entry in its runtime's ring of header hashes.
func encodeHeaderHashKey(runtime string, round uint64) []byte {
	return fmt.Appendf(nil, "header/%s/%d", runtime, round%protocol.EvidenceWindowRounds)
}

// transcriptTables are the tables from which one epoch's committees follow.
type transcriptTables struct {
	all       protocol.LedgerTable // the union of the others
	setup     protocol.LedgerTable // "": BeaconSetup
	dealings  protocol.LedgerTable // validator: Signed
	seal      protocol.LedgerTable // "": Seal
	operators protocol.LedgerTable // operator: SealedOperator
	reveals   protocol.LedgerTable // validator: Signed
	result    protocol.LedgerTable // "": BeaconResult
}

func getTranscriptTables(epoch uint64) transcriptTables {
	all := protocol.LedgerTable(fmt.Sprintf("epoch/%016x/", epoch))
	return transcriptTables{
		all:       all,
		setup:     all + "setup",
		dealings:  all + "dealing/",
		seal:      all + "seal",
		operators: all + "operator/",
		reveals:   all + "reveal/",
		result:    all + "result",
	}
}

// EncodeRetiredKey returns the key of the row that holds the hash of a removed runtime's last descriptor. Its value is
// empty if protocol 1 or 2 has removed the runtime.
func EncodeRetiredKey(runtime string) []byte { return tableRetired.Key(runtime) }

// EncodeSealKey returns the key of the Seal from which an epoch's committees are elected.
func EncodeSealKey(epoch uint64) []byte { return getTranscriptTables(epoch).seal.Key("") }

// EncodeBeaconResultKey returns the key of the BeaconResult that has elected an epoch's committees.
func EncodeBeaconResultKey(epoch uint64) []byte { return getTranscriptTables(epoch).result.Key("") }

// GetTranscriptRange returns the range of the rows that VerifyEpoch needs for an epoch.
func GetTranscriptRange(epoch uint64) protocol.KeyRange {
	return getTranscriptTables(epoch).all.Range()
}
