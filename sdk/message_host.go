//go:build !wasip1

package sdk

func sendMessage(tx *Transaction, message Message) (messageID [32]byte, code Error) {
	if host, hasMessages := tx.Host.(MessageHost); hasMessages {
		return host.Send(message)
	}
	return messageID, ErrUnknownPeer
}

func readOrigin(tx *Transaction) (kind OriginKind, runtime string) {
	if host, hasMessages := tx.Host.(MessageHost); hasMessages {
		return host.GetOrigin()
	}
	return OriginTransaction, ""
}
