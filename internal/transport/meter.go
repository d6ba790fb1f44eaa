package transport

import (
	"context"
	"net"
	"sync"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/stats"

	"github.com/maren-ledger/maren/protocol"
)

// streamOverheadBytes covers the goroutines and headers of a stream.
const streamOverheadBytes = 2 * maxHeaderBytes

// meteredCredentials charges each connection of a server to a budget. gRPC bounds only single streams:
// it buffers an incomplete message and a window of further ones for each, on any number of connections.
type meteredCredentials struct {
	credentials.TransportCredentials
	getRegistry    func() *protocol.Registry
	clients, nodes *budget
}

// callerInfo is the credentials.AuthInfo of a server's connection.
type callerInfo struct {
	credentials.TLSInfo
	account *account
}

func (c meteredCredentials) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	charged := c.clients.openAccount(raw)
	secured, info, err := c.TransportCredentials.ServerHandshake(raw)
	if err != nil {
		charged.close()
		return nil, nil, err
	}
	tlsInfo := info.(credentials.TLSInfo)
	if key, hasKey := getCertificateKey(tlsInfo.State); hasKey && c.getRegistry().FindNodeByKey(key) != nil {
		charged.close()
		charged = c.nodes.openAccount(raw)
	}
	metered := &meteredConnection{Conn: secured, account: charged, inbound: frameScanner{remainingBytes: clientPrefaceBytes}}
	return metered, callerInfo{tlsInfo, charged}, nil
}

// meteredConnection charges a message from its first byte until messageMeter sees it decoded, and
// releases a response as it is written. What a cancelled stream discards stays charged, which at
// worst makes its caller reconnect once the budget is used up.
type meteredConnection struct {
	net.Conn
	account           *account
	inbound, outbound frameScanner
}

func (c *meteredConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.account.addBytes(c.inbound.countDataBytes(buffer[:count]))
	return count, err
}

func (c *meteredConnection) Write(buffer []byte) (int, error) {
	count, err := c.Conn.Write(buffer)
	c.account.addBytes(-c.outbound.countDataBytes(buffer[:count]))
	return count, err
}

func (c *meteredConnection) Close() error {
	c.account.close()
	return c.Conn.Close()
}

// The framing of HTTP/2 (RFC 9113). A header starts with a length of three bytes and a type.
const (
	clientPrefaceBytes = 24
	frameHeaderBytes   = 9
	dataFrameType      = 0
)

// frameScanner follows one direction of an HTTP/2 connection.
type frameScanner struct {
	header      [frameHeaderBytes]byte
	headerBytes int
	// remainingBytes precede the next header.
	remainingBytes int
	isData         bool
}

// countDataBytes consumes input, and returns how much of it is the payload of DATA frames.
func (s *frameScanner) countDataBytes(input []byte) (dataBytes int) {
	for len(input) > 0 {
		payloadBytes := min(s.remainingBytes, len(input))
		if s.remainingBytes -= payloadBytes; s.isData {
			dataBytes += payloadBytes
		}
		copiedBytes := copy(s.header[s.headerBytes:], input[payloadBytes:])
		if s.headerBytes += copiedBytes; s.headerBytes == frameHeaderBytes {
			s.headerBytes, s.isData = 0, s.header[3] == dataFrameType
			s.remainingBytes = int(s.header[0])<<16 | int(s.header[1])<<8 | int(s.header[2])
		}
		input = input[payloadBytes+copiedBytes:]
	}
	return dataBytes
}

// StreamMeter charges the memory that a handler holds for its caller. It is safe for concurrent use.
type StreamMeter struct {
	account *account

	mutex     sync.Mutex
	heldBytes int
	ended     bool
}

type streamMeterKey struct{}

// GetStreamMeter requires the context of a handler of a server from NewServer.
func GetStreamMeter(ctx context.Context) *StreamMeter {
	return ctx.Value(streamMeterKey{}).(*StreamMeter)
}

// AddBytes charges memory, or releases it if sizeBytes is negative. The end of the stream releases the rest.
func (m *StreamMeter) AddBytes(sizeBytes int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.ended {
		m.heldBytes += sizeBytes
		m.account.addBytes(sizeBytes)
	}
}

func (m *StreamMeter) endStream() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.ended = true
	m.account.addBytes(-m.heldBytes)
}

// messageMeter is the stats.Handler that completes the accounting of meteredConnection.
type messageMeter struct{}

func (messageMeter) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context {
	caller, _ := peer.FromContext(ctx)
	return context.WithValue(ctx, streamMeterKey{}, &StreamMeter{account: caller.AuthInfo.(callerInfo).account})
}

func (messageMeter) HandleRPC(ctx context.Context, event stats.RPCStats) {
	switch event := event.(type) {
	case *stats.Begin:
		GetStreamMeter(ctx).AddBytes(streamOverheadBytes)
	case *stats.InPayload:
		GetStreamMeter(ctx).account.addBytes(-event.WireLength)
	case *stats.OutPayload:
		GetStreamMeter(ctx).account.addBytes(event.WireLength)
	case *stats.End:
		GetStreamMeter(ctx).endStream()
	}
}

func (messageMeter) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (messageMeter) HandleConn(context.Context, stats.ConnStats)                       {}
