package protocol

// LedgerTable is the key prefix of one kind of row in the validators' state. Only the tables
// that other nodes and clients read are defined here.
type LedgerTable string

// Each comment gives the row's name and message type.
const (
	TableSummary      LedgerTable = "summary"            // "": LedgerSummary
	TableRegistry     LedgerTable = "registry/"          // the union of the next three tables
	TableNodes        LedgerTable = "registry/node/"     // node: Node
	TableOperators    LedgerTable = "registry/operator/" // operator: Operator
	TableRuntimes     LedgerTable = "registry/runtime/"  // runtime: RuntimeDescriptor
	TablePendingNodes LedgerTable = "pending/"           // validator: its Node from the next epoch on
	TableDescriptors  LedgerTable = "descriptor/"        // hexadecimal hash: RuntimeDescriptor
	TableStatuses     LedgerTable = "status/"            // node: NodeStatus
	TableCommittees   LedgerTable = "committees/"        // runtime: RuntimeCommittees
	TableTips         LedgerTable = "tip/"               // runtime: RuntimeTip
	TableCounters     LedgerTable = "counters/"          // runtime: RuntimeCounters
	TableProposals    LedgerTable = "proposal/"          // hexadecimal ID: ProposalStatus
	TableDecisions    LedgerTable = "decision/"          // subject: Decision
)

// Key returns the key of the named row.
func (t LedgerTable) Key(name string) []byte { return []byte(string(t) + name) }

// Range returns the range of all rows of the table.
func (t LedgerTable) Range() KeyRange { return NewPrefixRange([]byte(t)) }

// ListRoutingRanges returns the rows by which a client selects hosts: the summary, and then the committees and the
// tip of each of runtimes. Without runtimes, it returns those of all.
func ListRoutingRanges(runtimes []string) []KeyRange {
	ranges := []KeyRange{TableSummary.Range()}
	if len(runtimes) == 0 {
		return append(ranges, TableCommittees.Range(), TableTips.Range())
	}
	for _, runtime := range runtimes {
		ranges = append(ranges, NewPointRange(TableCommittees.Key(runtime)), NewPointRange(TableTips.Key(runtime)))
	}
	return ranges
}

// ListFollowedKeys returns the keys that a block feed proves to a node: the summary, the node's
// status, and then the committees and the tip of each runtime.
func ListFollowedKeys(node string, runtimes []string) [][]byte {
	keys := [][]byte{TableSummary.Key(""), TableStatuses.Key(node)}
	for _, runtime := range runtimes {
		keys = append(keys, TableCommittees.Key(runtime), TableTips.Key(runtime))
	}
	return keys
}
