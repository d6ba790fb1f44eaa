package sdk

// These are no methods of wasmHost, so that the linker omits their imports from a module without messages, which
// therefore also runs on hosts without engine version 4.

//go:wasmimport maren_v1 send
//go:noescape
func hostSend(runtime, method, args, replyHandler string, deadlineUnixMs int64, buffer *byte) int32

//go:wasmimport maren_v1 read_origin
//go:noescape
func hostReadOrigin(buffer *byte, capacity int32) int32

func sendMessage(_ *Transaction, message Message) (messageID [32]byte, code Error) {
	codeSize := hostSend(message.Runtime, message.Method, viewString(message.Args), message.ReplyHandler, message.DeadlineUnixMs, &rowBuffer[0])
	if codeSize > 0 {
		return messageID, Error(rowBuffer[:codeSize])
	}
	return [32]byte(rowBuffer[:]), ""
}

func readOrigin(*Transaction) (kind OriginKind, runtime string) {
	size := hostReadOrigin(&rowBuffer[0], bufferBytes)
	return OriginKind(rowBuffer[0]), string(rowBuffer[1:size])
}
