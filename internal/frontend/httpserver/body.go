package httpserver

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"
)

// JSONType is the content type of JSON bodies.
const JSONType = "application/json"

// maxDiscardedBytes is twice the largest valid body.
const maxDiscardedBytes = 8 << 20

// EncodeJSON returns one line with its terminator. Unlike json.Marshal, it leaves the characters of
// embedded values as they are stored.
func EncodeJSON(body any) ([]byte, error) {
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(body)
	return encoded.Bytes(), err
}

// WriteJSON returns only errors of encoding, after which it has written nothing.
func WriteJSON(writer http.ResponseWriter, status int, body any) error {
	encoded, err := EncodeJSON(body)
	if err == nil {
		WriteBody(writer, status, JSONType, encoded)
	}
	return err
}

// WriteBody writes a whole response. A failure means that the client has gone, or has not read it
// within requestTimeout.
func WriteBody(writer http.ResponseWriter, status int, contentType string, body []byte) {
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(requestTimeout))
	writer.Header().Set("Content-Type", contentType)
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	writer.WriteHeader(status)
	_, _ = writer.Write(body)
}

// ReadBody reads a request body of at most maxBytes, within requestTimeout.
func ReadBody(writer http.ResponseWriter, request *http.Request, maxBytes int64) ([]byte, error) {
	if request.ContentLength > maxBytes {
		return nil, Errorf(http.StatusRequestEntityTooLarge, "too_large", "Content-Length=%d exceeds max_bytes=%d", request.ContentLength, maxBytes)
	}
	body, err := readChunks(http.MaxBytesReader(writer, request.Body, maxBytes))
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return nil, Errorf(http.StatusRequestEntityTooLarge, "too_large", "request body exceeds max_bytes=%d", maxBytes)
	} else if err != nil {
		return nil, Malformedf("read request body: %v", err)
	}
	return body, nil
}

// chunkBytes is within what a request is charged besides its body.
const chunkBytes = requestOverheadBytes / 2

var chunkPool = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

// readChunks is io.ReadAll in reused chunks. An incomplete body then holds only what has arrived, and leaves no
// garbage, which a flood would pile up to several times MaxPendingBytes.
func readChunks(reader io.Reader) ([]byte, error) {
	var chunks [][]byte
	defer func() {
		for _, chunk := range chunks {
			chunkPool.Put((*[chunkBytes]byte)(chunk[:chunkBytes]))
		}
	}()
	for {
		if len(chunks) == 0 || len(chunks[len(chunks)-1]) == chunkBytes {
			chunks = append(chunks, chunkPool.Get().(*[chunkBytes]byte)[:0])
		}
		last := &chunks[len(chunks)-1]
		count, err := reader.Read((*last)[len(*last):chunkBytes])
		*last = (*last)[:len(*last)+count]
		if errors.Is(err, io.EOF) {
			return bytes.Join(chunks, nil), nil
		} else if err != nil {
			return nil, err
		}
	}
}

// discardBody sends the response first. Without the discarding, a client that reads only after it has
// written its body would get a connection reset instead. A failure means that the client has gone.
func discardBody(writer http.ResponseWriter, request *http.Request) {
	controller := http.NewResponseController(writer)
	if err := controller.EnableFullDuplex(); err != nil {
		return
	}
	if err := controller.Flush(); err != nil {
		return
	}
	_, _ = io.CopyN(io.Discard, request.Body, maxDiscardedBytes)
}
