//go:build linux

package main

import (
	"encoding/binary"
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/maren-ledger/maren/protocol"
)

// roundHeader precedes each write log in a file of rounds.
type roundHeader struct {
	StateRoot                  protocol.Hash
	TransactionCount, LogBytes uint32
}

func writeRound(output io.Writer, header roundHeader, log []byte) error {
	header.LogBytes = uint32(len(log))
	if err := binary.Write(output, binary.BigEndian, header); err != nil {
		return err
	}
	_, err := output.Write(log)
	return err
}

// roundReader reads a file of rounds, and keeps it from filling the page cache.
type roundReader struct {
	file                 *os.File
	offset, cachedOffset int64
}

// readRound returns io.EOF after the last round.
func (r *roundReader) readRound() (header roundHeader, log []byte, err error) {
	const maxCachedBytes = 16 << 20
	if err := binary.Read(r.file, binary.BigEndian, &header); err != nil {
		return header, nil, err
	}
	log = make([]byte, header.LogBytes)
	_, err = io.ReadFull(r.file, log)
	if r.offset += int64(binary.Size(header) + len(log)); r.offset-r.cachedOffset >= maxCachedBytes {
		r.cachedOffset = r.offset
		err = errors.Join(err, unix.Fadvise(int(r.file.Fd()), 0, r.offset, unix.FADV_DONTNEED))
	}
	return header, log, err
}
