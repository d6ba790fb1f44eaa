package ledger

import (
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// advanceBeacon runs after a block's transactions are verified, and advances by at most one
// phase. An error is a local failure.
func (t *transition) advanceBeacon() error {
	t.shortenEpochs()
	switch t.summary.BeaconPhase {
	case pb.BeaconPhase_BEACON_PHASE_DEALING:
		return t.advanceDealingPhase()
	case pb.BeaconPhase_BEACON_PHASE_REVEALING:
		return t.advanceRevealingPhase()
	default:
		activationHeight := t.loadProgress().OutputHeight + uint64(t.summary.Parameters.ActivationDelayBlocks)
		if t.isEpochEndWithin(0) && t.requireHeight(activationHeight) && !t.delayActivationForNonces() {
			t.activateEpoch()
		}
		return nil
	}
}

// isEpochEndWithin reports whether at most leadMs of the epoch's duration remain. Epoch 0 has no
// duration, because no runtime can serve during it.
func (t *transition) isEpochEndWithin(leadMs int64) bool {
	return t.summary.Epoch == 0 || t.timeUnixMs >= protocol.GetEpochEndTime(t.summary).UnixMilli()-leadMs
}

// requireHeight reports whether the block has reached height, and requests another block if not.
func (t *transition) requireHeight(height uint64) bool {
	t.result.NeedsBlock = t.height < height
	return !t.result.NeedsBlock
}

func (t *transition) setPhase(phase pb.BeaconPhase) {
	t.summary.BeaconPhase = phase
	t.writeSummary()
}

func (t *transition) advanceDealingPhase() (err error) {
	progress, parameters := t.loadProgress(), t.summary.Parameters
	if len(t.dealings) > 0 {
		if progress.Aggregate, err = t.beacon.instance.AggregateDealings(progress.Aggregate, t.dealings...); err != nil {
			return err
		}
		t.writeProgress()
	}
	if len(progress.Dealers) < t.getThreshold() {
		t.requireHeight(t.getDealingHeight(len(t.summary.Validators) - 1))
		return nil
	}
	_, sealLeadMs := protocol.GetEpochSchedule(t.summary)
	if !t.isEpochEndWithin(sealLeadMs) || !t.requireHeight(t.summary.EpochStartHeight+uint64(parameters.MinBlocksBeforeSeal)) {
		return nil
	}
	inputs := t.readSealInputs()
	isDelayed := t.delayFirstSeal(inputs)
	if isDelayed {
		return nil
	}
	t.setPhase(pb.BeaconPhase_BEACON_PHASE_REVEALING)
	progress.SealedRegistryVersion = t.summary.RegistryVersion
	t.writeProgress()
	t.endReadyRequests(inputs)
	t.sealElection(inputs)
	return nil
}

func (t *transition) advanceRevealingPhase() error {
	if t.revealCount == 0 {
		return nil
	}
	if len(t.progress.Revealers) == t.getThreshold() {
		if err := t.electNextCommittees(); err != nil {
			return err
		}
		t.progress.OutputHeight = t.height
		t.setPhase(pb.BeaconPhase_BEACON_PHASE_ELECTED)
	}
	t.writeProgress()
	return nil
}

// electNextCommittees draws from nothing but the transcript. A change after the seal can revoke
// a seat, but gives it to nobody else.
func (t *transition) electNextCommittees() error {
	tables := t.beacon.tables
	var rows []*pb.Row
	for _, table := range []protocol.LedgerTable{tables.operators, tables.reveals, tables.seal} {
		rows = append(rows, t.listRows(table)...)
	}
	report, err := t.beacon.deriveEpoch(rows)
	if err != nil {
		return err
	}
	t.writeRow(tables.result.Key(""), report.buildResult(t.ledger.chain))
	for _, elected := range report.Committees {
		t.updateCommittees(elected.Runtime, func(committees *pb.RuntimeCommittees) { committees.Next = elected.Committee })
		if len(elected.Committee.Members) > 0 && t.readCreation(elected.Runtime) != nil {
			t.buffer.Delete(tableCreations.Key(elected.Runtime))
		}
		if t.summary.RegistryVersion != t.progress.SealedRegistryVersion {
			t.revokeOutdatedSeats(elected.Runtime)
		}
	}
	return nil
}

// activateEpoch rotates the committees, changes the validators and starts the next beacon.
func (t *transition) activateEpoch() {
	tables, seal, result := getTranscriptTables(t.summary.Epoch+1), &pb.Seal{}, &pb.BeaconResult{}
	t.readRow(tables.seal.Key(""), seal)
	t.readRow(tables.result.Key(""), result)
	for _, runtime := range seal.Runtimes {
		t.saveTipSigners(runtime.Name)
		t.updateCommittees(runtime.Name, func(committees *pb.RuntimeCommittees) {
			committees.Previous, committees.Current, committees.Next = committees.Current, committees.Next, nil
			committees.HandoverEndHeight = t.height + protocol.HandoverBlocks
		})
	}
	// The outgoing validators sign the next block too.
	isVersionDue := t.isApprovedVersionSignalled()
	t.result.ValidatorUpdates = t.installNextValidators()
	isVersionDue = isVersionDue && t.isApprovedVersionSignalled()
	t.summary.Epoch++
	t.summary.EpochStartHeight, t.summary.EpochStartUnixMs, t.summary.BeaconOutput = t.height, t.timeUnixMs, result.Output
	t.setPhase(pb.BeaconPhase_BEACON_PHASE_DEALING)
	t.startBeacon()
	t.requireHeight(t.getDealingHeight(0))
	if isVersionDue {
		t.beginProtocolVersion(t.summary.ApprovedProtocolVersion, t.height+1)
	}
}
