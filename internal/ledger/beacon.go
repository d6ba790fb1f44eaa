package ledger

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledger/pvss"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// cachedBeaconCount covers concurrent calls on states from both sides of an activation.
const cachedBeaconCount = 4

// beacon is a decoded BeaconSetup. It is immutable.
type beacon struct {
	chain *protocol.Chain
	// context is the hash of the encoded setup, and so covers the chain, the epoch and all keys.
	context  protocol.Hash
	setup    *pb.BeaconSetup
	tables   transcriptTables
	indexes  map[string]int
	instance *pvss.Instance
}

func decodeBeacon(chain *protocol.Chain, encodedSetup []byte) (*beacon, error) {
	setup := &pb.BeaconSetup{}
	if err := proto.Unmarshal(encodedSetup, setup); err != nil {
		return nil, fmt.Errorf("decode beacon setup: %w", err)
	}
	if setup.FormatVersion != formatVersion {
		return nil, fmt.Errorf("decode beacon setup: format_version=%d, expected %d", setup.FormatVersion, formatVersion)
	}
	if err := protocol.CheckBounds("participant_count", len(setup.Participants), minVotingValidators, protocol.MaxValidators); err != nil {
		return nil, fmt.Errorf("decode beacon setup: %w", err)
	}
	indexes, publicKeys := map[string]int{}, make([][]byte, len(setup.Participants))
	for index, participant := range setup.Participants {
		indexes[participant.Validator], publicKeys[index] = index, participant.BeaconKey
	}
	context := chain.Hash(protocol.DomainBeaconContext, encodedSetup)
	instance, err := pvss.NewInstance(context, publicKeys)
	if err != nil {
		return nil, fmt.Errorf("decode beacon setup: %w", err)
	}
	return &beacon{chain: chain, context: context, setup: setup, tables: getTranscriptTables(setup.Epoch), indexes: indexes, instance: instance}, nil
}

// findParticipant returns the index of a message's sender.
func (b *beacon) findParticipant(message *pb.BeaconMessage) (int, error) {
	if message.Epoch != b.setup.Epoch {
		return 0, fmt.Errorf("epoch=%d, expected %d", message.Epoch, b.setup.Epoch)
	}
	index, found := b.indexes[message.Validator]
	if !found {
		return 0, fmt.Errorf("not a participant in the beacon of epoch=%d", b.setup.Epoch)
	}
	return index, nil
}

// loadBeacon returns the beacon that elects the next epoch. An error is also recorded as a failure.
func (t *transition) loadBeacon() (*beacon, error) {
	if t.beacon != nil {
		return t.beacon, nil
	}
	encodedSetup, _ := t.readValue(getTranscriptTables(t.summary.Epoch + 1).setup.Key(""))
	loaded, cached := t.ledger.beacons.Get(t.ledger.chain.Hash(protocol.DomainBeaconContext, encodedSetup))
	if !cached {
		var err error
		if loaded, err = decodeBeacon(t.ledger.chain, encodedSetup); err != nil {
			t.recordFailure(err)
			return nil, err
		}
		t.ledger.beacons.Add(loaded.context, loaded)
	}
	t.beacon = loaded
	return loaded, nil
}

func (t *transition) loadProgress() *pb.BeaconProgress {
	if t.progress == nil {
		t.progress = &pb.BeaconProgress{}
		t.readRow(tableBeacon.Key(""), t.progress)
	}
	return t.progress
}

func (t *transition) writeProgress() { t.writeRow(tableBeacon.Key(""), t.progress) }

// getThreshold returns the running beacon's threshold without reading its setup.
func (t *transition) getThreshold() int { return pvss.ComputeThreshold(len(t.summary.Validators)) }

// startBeacon fixes the participants and keys of the beacon that elects the next epoch.
func (t *transition) startBeacon() {
	setup := &pb.BeaconSetup{FormatVersion: formatVersion, Epoch: t.summary.Epoch + 1}
	for _, name := range t.summary.Validators {
		node := t.readNode(name).Registration
		participant := &pb.BeaconParticipant{Validator: name, NodeKey: node.GetNodeKey(), BeaconKey: node.GetValidator().GetBeaconKey()}
		setup.Participants = append(setup.Participants, participant)
	}
	t.writeRow(getTranscriptTables(setup.Epoch).setup.Key(""), setup)
	t.beacon, t.progress = nil, &pb.BeaconProgress{}
	t.writeProgress()
}
