package comet

import (
	"context"
	"reflect"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
)

// getPrivateField returns a writable view of an unexported field. It panics if the field is renamed.
func getPrivateField(machine *consensus.State, name string) reflect.Value {
	field := reflect.ValueOf(machine).Elem().FieldByName(name)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
}

// installWAL sets the field that CometBFT's own tests set. It has no setter.
func installWAL(machine *consensus.State, log consensus.WAL) {
	getPrivateField(machine, "wal").Set(reflect.ValueOf(log))
}

// drainMessages discards the messages for a consensus that has ended, until ctx ends. Their senders
// would otherwise block for ever once its queue is full.
func drainMessages(ctx context.Context, machine *consensus.State) {
	cases := []reflect.SelectCase{
		{Dir: reflect.SelectRecv, Chan: reflect.ValueOf(ctx.Done())},
		{Dir: reflect.SelectRecv, Chan: getPrivateField(machine, "peerMsgQueue")},
	}
	for ctx.Err() == nil {
		reflect.Select(cases)
	}
}

// queuedMessage is the underlying type of the unexported log entry for a proposal, part or vote.
type queuedMessage struct {
	Msg consensus.Message
	// PeerID is empty for this validator's own messages.
	PeerID p2p.ID
}

func unwrapEntry(entry consensus.WALMessage) (message queuedMessage, isMessage bool) {
	value, messageType := reflect.ValueOf(entry), reflect.TypeFor[queuedMessage]()
	if !value.CanConvert(messageType) {
		return queuedMessage{}, false
	}
	return value.Convert(messageType).Interface().(queuedMessage), true
}

// wrapEntry returns message with the type of template, which unwrapEntry has accepted.
func wrapEntry(message queuedMessage, template consensus.WALMessage) consensus.WALMessage {
	return reflect.ValueOf(message).Convert(reflect.TypeOf(template)).Interface()
}
