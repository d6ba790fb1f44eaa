package execution

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/reuse"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

const (
	// A larger message is read without the buffer.
	pipeBufferBytes = 4 << 10
	// lengthBytes precede each message.
	lengthBytes = 4
	// maxPipeMessageBytes is above a module, a round's data, and an answer: maxAnswerBytes and one
	// largest row for each concurrent read.
	maxPipeMessageBytes = 64 << 20
	// maxAnswerBytes is the size of rows at which the node starts no further read for a GuestGet.
	maxAnswerBytes = 16 << 20
)

// pipe is one end of the link between a node and its guest process.
type pipe struct {
	reader *bufio.Reader
	writer io.Writer
}

var sendBuffers reuse.Pool[[]byte]

func newPipe(reader io.Reader, writer io.Writer) pipe {
	return pipe{bufio.NewReaderSize(reader, pipeBufferBytes), writer}
}

func (p pipe) send(message proto.Message) (err error) {
	buffer := sendBuffers.Get()
	defer sendBuffers.Put(buffer)
	if *buffer, err = (proto.MarshalOptions{}).MarshalAppend(reuse.ResizeZeroed(*buffer, lengthBytes), message); err != nil {
		return err
	}
	binary.LittleEndian.PutUint32(*buffer, uint32(len(*buffer)-lengthBytes))
	_, err = p.writer.Write(*buffer)
	return err
}

// receiveEncoded returns the next message, in the memory of buffer if that suffices.
func (p pipe) receiveEncoded(buffer []byte) ([]byte, error) {
	var length [lengthBytes]byte
	if _, err := io.ReadFull(p.reader, length[:]); err != nil {
		return nil, err
	}
	sizeBytes := binary.LittleEndian.Uint32(length[:])
	if sizeBytes > maxPipeMessageBytes {
		return nil, fmt.Errorf("pipe message: size_bytes=%d exceeds max_size_bytes=%d", sizeBytes, maxPipeMessageBytes)
	}
	buffer = slices.Grow(buffer[:0], int(sizeBytes))[:sizeBytes]
	_, err := io.ReadFull(p.reader, buffer)
	return buffer, err
}

func (p pipe) receive(message proto.Message) error {
	encoded, err := p.receiveEncoded(nil)
	if err != nil {
		return err
	}
	return proto.Unmarshal(encoded, message)
}

// receiveBatch overwrites all that the previous batch of received referred to.
func (p pipe) receiveBatch(received *receivedBatch) (err error) {
	if received.encoded, err = p.receiveEncoded(received.encoded); err != nil {
		return err
	}
	return received.decode()
}

func (p pipe) exchangeWithGuest(request proto.Message) (*pb.GuestMessage, error) {
	if err := p.send(request); err != nil {
		return nil, err
	}
	encoded, err := p.receiveEncoded(nil)
	if err != nil {
		return nil, err
	}
	return decodeGuestMessage(encoded)
}

// fetchFromNode is the guest's fetchFunction.
func (p pipe) fetchFromNode(request *pb.GuestMessage) (*pb.GuestRows, error) {
	if err := p.send(request); err != nil {
		return nil, err
	}
	rows := &pb.GuestRows{}
	return rows, p.receive(rows)
}
