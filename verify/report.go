package verify

import (
	"encoding/hex"
	"encoding/json"
	"time"
)

// Report is the JSON form of an Execution. Exactly one of Result, Error and Repetition is set.
type Report struct {
	Result        json.RawMessage   `json:"result,omitempty"`
	Error         string            `json:"error,omitempty"`
	Repetition    *RepetitionReport `json:"repetition,omitempty"`
	Runtime       string            `json:"runtime"`
	Round         uint64            `json:"round"`
	Index         uint32            `json:"index"`
	Height        uint64            `json:"height"`
	Time          time.Time         `json:"time"`
	Root          string            `json:"root"`
	TransactionID string            `json:"transaction_id"`
	Account       string            `json:"account"`
	Events        []EventReport     `json:"events,omitempty"`
	// MessageIDs names the calls that the execution has sent to other runtimes.
	MessageIDs []string `json:"message_ids,omitempty"`
	// Peer is set for another runtime's call or reply, whose message ID is then TransactionID.
	Peer  string       `json:"peer,omitempty"`
	Reply *ReplyReport `json:"reply,omitempty"`
	// Call is set if the receipt includes it, and Entry if the transaction has read a row with protocol.GetEntryMethod.
	Call  *CallReport  `json:"call,omitempty"`
	Entry *EntryReport `json:"entry,omitempty"`
}

// ReplyReport is the end of a call to another runtime. Exactly one field is set.
type ReplyReport struct {
	Result json.RawMessage `json:"result,omitempty"`
	Error  string          `json:"error,omitempty"`
}

// RepetitionReport names the first transaction under an idempotency key. Only the receipt of that
// transaction shows whether the call succeeded.
type RepetitionReport struct {
	TransactionID string `json:"transaction_id"`
	Round         uint64 `json:"round"`
}

// EventReport is the JSON form of one of an outcome's events.
type EventReport struct {
	Name string          `json:"name"`
	Data json.RawMessage `json:"data"`
}

// NewReport converts an Execution.
func NewReport(execution *Execution) *Report {
	var events []EventReport
	for _, event := range execution.Outcome.Events {
		events = append(events, EventReport{Name: event.Name, Data: event.Data})
	}
	if event := execution.Outcome.RoleEvent; event != nil {
		events = append(events, EventReport{Name: event.Name, Data: event.Data})
	}
	var repetition *RepetitionReport
	if first := execution.Outcome.Repetition; first != nil {
		repetition = &RepetitionReport{TransactionID: hex.EncodeToString(first.TransactionId), Round: first.Round}
	}
	var messageIDs []string
	for _, messageID := range execution.Outcome.MessageIds {
		messageIDs = append(messageIDs, hex.EncodeToString(messageID))
	}
	var reply *ReplyReport
	if result := execution.Outcome.Reply; result != nil {
		reply = &ReplyReport{Result: result.Result, Error: result.Error}
	}
	return &Report{
		Call: newCallReport(execution.Call), Entry: newEntryReport(execution.Outcome.Entry),
		MessageIDs: messageIDs, Peer: execution.Outcome.Peer, Reply: reply,
		Result: execution.Outcome.Result, Error: execution.Outcome.Error, Repetition: repetition, Events: events,
		Runtime: execution.Runtime, Round: execution.Round, Index: execution.Index, Height: execution.Height,
		Time: execution.RoundTime.UTC(), Root: execution.StateRoot.String(),
		TransactionID: execution.TransactionID.String(), Account: hex.EncodeToString(execution.Outcome.Account),
	}
}
