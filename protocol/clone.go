package protocol

import "google.golang.org/protobuf/proto"

// CloneKnownFields copies a message without unknown fields, which no signature covers and with
// which a sender could inflate a cached or forwarded proof.
func CloneKnownFields[Message proto.Message](message Message) Message {
	clone := message.ProtoReflect().New().Interface().(Message)
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(Marshal(message), clone); err != nil {
		panic(err)
	}
	return clone
}
