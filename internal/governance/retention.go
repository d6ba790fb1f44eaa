package governance

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// surveyTimeout is short, because a runtime must also be described while its hosts are down.
const surveyTimeout = 3 * time.Second

// HostHistory is a host's unproved claim about the receipts that it holds.
type HostHistory struct {
	Node     string `json:"node"`
	Operator string `json:"operator"`
	// HasAnswered is also false for a host that does not serve the runtime.
	HasAnswered bool `json:"has_answered"`
	// FirstRound is 0 until the first pruning after round 1.
	FirstRound   uint64    `json:"first_round"`
	OldestTime   time.Time `json:"oldest_time,omitzero"`
	IsArchive    bool      `json:"is_archive"`
	IsIncomplete bool      `json:"is_incomplete"`
}

// SurveyHistory asks every host of a runtime. The result is sorted by node.
func SurveyHistory(ctx context.Context, registry *protocol.Registry, runtime string) []HostHistory {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	connections := transport.NewConnections(nil, func() *protocol.Registry { return registry })
	defer connections.Close()
	hosts := registry.ListHosts(runtime)
	histories := make([]HostHistory, len(hosts))
	var requests sync.WaitGroup
	for index, host := range hosts {
		requests.Go(func() {
			held := fetchHeldHistory(ctx, connections, host.Name, runtime)
			histories[index] = HostHistory{
				Node: host.Name, Operator: host.Operator, HasAnswered: held != nil,
				FirstRound: held.GetFirstRound(), IsArchive: held.GetIsArchive(), IsIncomplete: held.GetIsIncomplete(),
			}
			if held.GetFirstRound() > 0 {
				// JSON has no form for most times that a faulty host can claim.
				histories[index].OldestTime = time.UnixMilli(min(max(held.OldestUnixMs, 0), time.Now().UnixMilli())).UTC()
			}
		})
	}
	requests.Wait()
	return histories
}

// fetchHeldHistory returns nil after any failure.
func fetchHeldHistory(ctx context.Context, connections *transport.Connections, node, runtime string) *pb.HeldHistory {
	connection, err := connections.Get(node)
	if err != nil {
		return nil
	}
	response, _ := pb.NewRuntimeServiceClient(connection).ListServedRuntimes(ctx, &pb.ListServedRuntimesRequest{})
	for _, served := range response.GetRuntimes() {
		if served.Runtime == runtime {
			return served.History
		}
	}
	return nil
}

// CutsHistory reports whether some host may keep less under proposed than under current.
func CutsHistory(current, proposed *pb.RuntimeDescriptor) bool {
	if current == nil || proposed.GetRetentionMs() == 0 {
		return false
	}
	return current.RetentionMs == 0 || current.AllowsLongerRetention && !proposed.AllowsLongerRetention || proposed.RetentionMs < current.RetentionMs ||
		slices.ContainsFunc(current.ArchiveHosts, func(name string) bool { return !slices.Contains(proposed.ArchiveHosts, name) })
}

// DescribeHistoryCut names the archive hosts that proposed does not exempt, and the hosts that may be such.
func DescribeHistoryCut(current, proposed *pb.RuntimeDescriptor, histories []HostHistory) string {
	archives, silent := slices.Clone(current.ArchiveHosts), []string{}
	for _, history := range histories {
		if history.IsArchive {
			archives = append(archives, history.Operator)
		} else if !history.HasAnswered && (current.RetentionMs == 0 || current.AllowsLongerRetention) {
			silent = append(silent, history.Operator)
		}
	}
	omitExempt := func(operators []string) []string {
		slices.Sort(operators)
		return slices.DeleteFunc(slices.Compact(operators), func(name string) bool { return slices.Contains(proposed.ArchiveHosts, name) })
	}
	text := fmt.Sprintf("Erases the history of %s beyond %s", proposed.Name, protocol.GetRetention(proposed))
	if archives = omitExempt(archives); len(archives) > 0 {
		text += fmt.Sprintf(", also on the archive hosts %v", archives)
	} else {
		text += ", on no known archive host"
	}
	if silent = omitExempt(silent); len(silent) > 0 {
		text += fmt.Sprintf("; %v did not say whether they are archive hosts", silent)
	}
	return text + "."
}
