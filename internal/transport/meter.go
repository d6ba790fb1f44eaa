package transport

import (
	"context"
	"net"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/stats"

	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// streamOverheadBytes covers the goroutines and headers of a stream.
	streamOverheadBytes = 2 * protocol.MaxHeaderBytes
	// frameOverheadBytes covers gRPC's record of a buffered DATA frame, which may carry a single byte.
	frameOverheadBytes = 48
)

// meteredCredentials charges each connection of a server to a budget. gRPC bounds only single streams:
// it buffers an incomplete message and a window of further ones for each, on any number of connections.
type meteredCredentials struct {
	credentials.TransportCredentials
	getRegistry    func() *protocol.Registry
	clients, nodes *ratelimit.Budget
}

// callerInfo is the credentials.AuthInfo of a server's connection.
type callerInfo struct {
	credentials.TLSInfo
	connection *meteredConnection
}

func (c meteredCredentials) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	charged := c.clients.OpenReservation(raw.RemoteAddr().String(), raw.Close)
	secured, info, err := c.TransportCredentials.ServerHandshake(raw)
	if err != nil {
		charged.Close()
		return nil, nil, err
	}
	tlsInfo := info.(credentials.TLSInfo)
	if key, hasKey := getCertificateKey(tlsInfo.State); hasKey && c.getRegistry().FindNodeByKey(key) != nil {
		charged.Close()
		charged = c.nodes.OpenReservation(raw.RemoteAddr().String(), raw.Close)
	}
	metered := &meteredConnection{Conn: secured, reservation: charged, inbound: frameScanner{remainingBytes: clientPrefaceBytes}}
	return metered, callerInfo{tlsInfo, metered}, nil
}

// meteredConnection charges a message from its first byte until it has been handled, and
// releases a response as it is written. What a cancelled stream discards stays charged, which at
// worst makes its caller reconnect once the budget is used up.
type meteredConnection struct {
	net.Conn
	reservation       *ratelimit.Reservation
	inbound, outbound frameScanner

	mutex sync.Mutex
	// These describe the input that awaits handling. frameCount is an upper bound, since the frames
	// of a decoded message are unknown.
	inputBytes, frameCount int
}

func (c *meteredConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.addInput(c.inbound.countData(buffer[:count]))
	return count, err
}

func (c *meteredConnection) addInput(sizeBytes, frameCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.inputBytes += sizeBytes
	frameCount = min(frameCount, c.inputBytes-c.frameCount)
	c.frameCount += frameCount
	c.reservation.AddBytes(sizeBytes + frameCount*frameOverheadBytes)
}

func (c *meteredConnection) Write(buffer []byte) (int, error) {
	count, err := c.Conn.Write(buffer)
	dataBytes, _ := c.outbound.countData(buffer[:count])
	c.reservation.AddBytes(-dataBytes)
	return count, err
}

func (c *meteredConnection) Close() error {
	c.reservation.Close()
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

// countData consumes input, and counts the payload of DATA frames and the nonempty ones that it completes.
func (s *frameScanner) countData(input []byte) (dataBytes, frameCount int) {
	for len(input) > 0 {
		payloadBytes := min(s.remainingBytes, len(input))
		if s.remainingBytes -= payloadBytes; s.isData {
			dataBytes += payloadBytes
			if payloadBytes > 0 && s.remainingBytes == 0 {
				frameCount++
			}
		}
		copiedBytes := copy(s.header[s.headerBytes:], input[payloadBytes:])
		if s.headerBytes += copiedBytes; s.headerBytes == frameHeaderBytes {
			s.headerBytes, s.isData = 0, s.header[3] == dataFrameType
			s.remainingBytes = int(s.header[0])<<16 | int(s.header[1])<<8 | int(s.header[2])
		}
		input = input[payloadBytes+copiedBytes:]
	}
	return dataBytes, frameCount
}

// StreamMeter charges the memory that a handler holds for its caller. It is safe for concurrent use.
type StreamMeter struct {
	connection *meteredConnection

	mutex     sync.Mutex
	heldBytes int
	// messageBytes is the size of the message that the handler received last.
	messageBytes int
	ended        bool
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
		m.connection.reservation.AddBytes(sizeBytes)
	}
}

// setMessageBytes releases the previous message. A goroutine can still receive one after the stream's end.
func (m *StreamMeter) setMessageBytes(sizeBytes int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.ended {
		m.messageBytes, sizeBytes = sizeBytes, m.messageBytes
	}
	if sizeBytes > 0 {
		m.connection.addInput(-sizeBytes, 0)
	}
}

func (m *StreamMeter) endStream() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.ended = true
	m.connection.addInput(-m.messageBytes, 0)
	m.connection.reservation.AddBytes(-m.heldBytes)
}

// meteredStream takes a handler's call for the next message as the end of its work on the previous one.
type meteredStream struct{ grpc.ServerStream }

func (s meteredStream) RecvMsg(message any) error {
	GetStreamMeter(s.Context()).setMessageBytes(0)
	return s.ServerStream.RecvMsg(message)
}

func meterStream(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	return handler(service, meteredStream{stream})
}

// messageMeter is the stats.Handler that completes the accounting of meteredConnection.
type messageMeter struct{}

func (messageMeter) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context {
	caller, _ := peer.FromContext(ctx)
	return context.WithValue(ctx, streamMeterKey{}, &StreamMeter{connection: caller.AuthInfo.(callerInfo).connection})
}

func (messageMeter) HandleRPC(ctx context.Context, event stats.RPCStats) {
	switch event := event.(type) {
	case *stats.Begin:
		GetStreamMeter(ctx).AddBytes(streamOverheadBytes)
	case *stats.InPayload:
		GetStreamMeter(ctx).setMessageBytes(event.WireLength)
	case *stats.OutPayload:
		GetStreamMeter(ctx).connection.reservation.AddBytes(event.WireLength)
	case *stats.End:
		GetStreamMeter(ctx).endStream()
	}
}

func (messageMeter) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (messageMeter) HandleConn(context.Context, stats.ConnStats)                       {}
