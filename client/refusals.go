package client

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// refusalQuorum operators must refuse a request with the same code, since any one of them may lie.
const refusalQuorum = 3

// refusalTally decides when refusals, which prove nothing, end a request. It counts each code
// separately, and each operator once. The zero value is empty.
type refusalTally []hostRefusal

type hostRefusal struct {
	host      *host
	code      pb.RefusalCode
	nextRound uint64
	err       error
}

// hintedRefusalError adds to a refusal the later rounds that hosts claim to hold, in ascending order.
type hintedRefusalError struct {
	error
	nextRounds []uint64
}

func (e *hintedRefusalError) Unwrap() error { return e.error }

// attachNextRounds takes only each operator's lowest hint, since a false one costs a request.
func (t refusalTally) attachNextRounds(err error) error {
	hints := map[string]uint64{}
	for _, refusal := range t {
		if lowest, found := hints[refusal.host.operator]; refusal.nextRound > 0 && (!found || refusal.nextRound < lowest) {
			hints[refusal.host.operator] = refusal.nextRound
		}
	}
	if len(hints) == 0 {
		return err
	}
	return &hintedRefusalError{error: err, nextRounds: slices.Compact(slices.Sorted(maps.Values(hints)))}
}

// lacksHistory reports whether code depends on the span of rounds that a node happens to hold.
func lacksHistory(code pb.RefusalCode) bool {
	return code == pb.RefusalCode_REFUSAL_CODE_NOT_FOUND || code == pb.RefusalCode_REFUSAL_CODE_PRUNED
}

// dependsOnVersion reports whether an honest node gives code for a valid request that is newer than its
// binary or its engine version.
func dependsOnVersion(code pb.RefusalCode) bool {
	return code == pb.RefusalCode_REFUSAL_CODE_MALFORMED || code == pb.RefusalCode_REFUSAL_CODE_INVALID_SIGNATURE ||
		code == pb.RefusalCode_REFUSAL_CODE_UNSUPPORTED
}

// IsHistoryMissing reports whether err wraps a refusal with the code NOT_FOUND or PRUNED.
func IsHistoryMissing(err error) bool {
	refusal, isRefusal := errors.AsType[*protocol.RefusalError](err)
	return isRefusal && lacksHistory(refusal.Code)
}

// isTallied reports whether enough of such refusals end a request.
func isTallied(refusal *protocol.RefusalError) bool {
	return !refusal.IsRetryable() || lacksHistory(refusal.Code)
}

func countOperators(hosts []*host) int {
	operators := map[string]bool{}
	for _, h := range hosts {
		operators[h.operator] = true
	}
	return len(operators)
}

// countRefusers returns the number of operators that gave one of the codes.
func (t refusalTally) countRefusers(codes ...pb.RefusalCode) int {
	var hosts []*host
	for _, refusal := range t {
		if slices.Contains(codes, refusal.code) {
			hosts = append(hosts, refusal.host)
		}
	}
	return countOperators(hosts)
}

// hasQuorum reports whether code ends the request before all hosts are asked. A code that describes the
// refusing node never does, because a single other host may have the history or the version.
func (t refusalTally) hasQuorum(code pb.RefusalCode) bool {
	return !lacksHistory(code) && !dependsOnVersion(code) && t.countRefusers(code) >= refusalQuorum
}

// findMajority returns a refusal that more than half of operatorCount operators gave, or nil. PRUNED
// also counts as NOT_FOUND, which claims less.
func (t refusalTally) findMajority(operatorCount int) error {
	const notFound, pruned = pb.RefusalCode_REFUSAL_CODE_NOT_FOUND, pb.RefusalCode_REFUSAL_CODE_PRUNED
	errorsByCode := map[pb.RefusalCode]error{}
	for _, refusal := range t {
		if errorsByCode[refusal.code] == nil && 2*t.countRefusers(refusal.code) > operatorCount {
			return refusal.err
		}
		errorsByCode[refusal.code] = refusal.err
	}
	if 2*t.countRefusers(notFound, pruned) > operatorCount {
		return errorsByCode[notFound]
	}
	return nil
}

// hideUnconfirmedRefusal keeps only the text of a refusal that too few operators gave, so that no
// caller can match it and take it for final.
func hideUnconfirmedRefusal(failure error) error {
	if refusal, found := errors.AsType[*protocol.RefusalError](failure); found && isTallied(refusal) {
		return fmt.Errorf("unconfirmed refusal of %s", failure.Error())
	}
	return failure
}

// HasRefusalCode reports whether err wraps a *protocol.RefusalError with the given code.
func HasRefusalCode(err error, code pb.RefusalCode) bool {
	refusal, isRefusal := errors.AsType[*protocol.RefusalError](err)
	return isRefusal && refusal.Code == code
}
