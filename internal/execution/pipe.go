package execution

import (
	"bufio"
	"io"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"
)

const (
	pipeBufferBytes = 64 << 10
	// maxPipeMessageBytes is above a module, a round's data, and an answer: maxAnswerBytes and one
	// largest row for each concurrent read.
	maxPipeMessageBytes = 64 << 20
	// maxAnswerBytes is the size of rows at which the node starts no further read for a GuestGet.
	maxAnswerBytes = 16 << 20
)

// pipe is one end of the link between a node and its guest process.
type pipe struct {
	reader *bufio.Reader
	writer *bufio.Writer
}

func newPipe(reader io.Reader, writer io.Writer) pipe {
	return pipe{bufio.NewReaderSize(reader, pipeBufferBytes), bufio.NewWriterSize(writer, pipeBufferBytes)}
}

func (p pipe) send(message proto.Message) error {
	if _, err := protodelim.MarshalTo(p.writer, message); err != nil {
		return err
	}
	return p.writer.Flush()
}

func (p pipe) receive(message proto.Message) error {
	return protodelim.UnmarshalOptions{MaxSize: maxPipeMessageBytes}.UnmarshalFrom(p.reader, message)
}

func (p pipe) exchange(sent, received proto.Message) error {
	if err := p.send(sent); err != nil {
		return err
	}
	return p.receive(received)
}
