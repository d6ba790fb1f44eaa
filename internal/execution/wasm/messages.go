package wasm

import (
	"bytes"
	"unicode/utf8"

	"github.com/tetratelabs/wazero/api"

	"github.com/maren-ledger/maren/sdk"
)

// sendResultBytes holds a message ID or an error code.
const sendResultBytes = 64

// sendParameters are four byte strings, the deadline and the address of the result.
var sendParameters = append(repeatI32(8), api.ValueTypeI64, api.ValueTypeI32)

// IsJSONObject reports whether a module could return data as its result.
func IsJSONObject(data []byte) bool { return bytes.HasPrefix(data, []byte("{")) && isValidJSON(data) }

func (i *Instance) sendMessage(stack []uint64) {
	message := sdk.Message{Runtime: i.readText(stack[0], stack[1]), Method: i.readText(stack[2], stack[3]), Args: i.viewMemory(stack[4], stack[5])}
	message.SendOptions = sdk.SendOptions{ReplyHandler: i.readText(stack[6], stack[7]), DeadlineUnixMs: int64(stack[8])}
	trapUnless(IsJSONObject(message.Args))
	messageID, code := i.getMessageHost().Send(message)
	if code == "" {
		i.writeMemory(stack[9], sendResultBytes, messageID[:])
	}
	stack[0] = i.writeMemory(stack[9], sendResultBytes, []byte(code))
}

func (i *Instance) readOrigin(stack []uint64) {
	kind, runtime := i.getMessageHost().GetOrigin()
	stack[0] = i.writeMemory(stack[0], stack[1], []byte{byte(kind)}, []byte(runtime))
}

func (i *Instance) getMessageHost() sdk.MessageHost {
	host, hasMessages := i.tx.Host.(sdk.MessageHost)
	trapUnless(hasMessages)
	return host
}

func (i *Instance) readText(address, size uint64) string {
	text := i.viewMemory(address, size)
	trapUnless(utf8.Valid(text))
	return string(text)
}
