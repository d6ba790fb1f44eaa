package faulttest

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/maren-ledger/maren/internal/storage/sector"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/storage/walfile"
	"github.com/maren-ledger/maren/internal/testing/devnet"
	"github.com/maren-ledger/maren/internal/testing/fault"
)

// tornRecordBytes is longer than a record header of either log format, and shorter than any record.
const tornRecordBytes = 16

func getDataPath(node devnet.Node) string { return filepath.Join(node.Path, "data") }

func getOldDataPath(node devnet.Node) string { return getDataPath(node) + ".old" }

func beginFault(ctx context.Context, node devnet.Node, kind fault.Kind) error {
	switch kind {
	case kill, tornLog:
		return node.Kill()
	case stop:
		return node.Stop()
	case pause:
		return node.Pause()
	case emptyDisk:
		return node.Wipe()
	case fullDisk:
		return forbidWrites(ctx, node)
	case oldDisk:
		if err := node.Kill(); err != nil {
			return err
		}
		if err := os.CopyFS(getOldDataPath(node), os.DirFS(getDataPath(node))); err != nil {
			return err
		}
		return devnet.StartNodes(ctx, []devnet.Node{node})
	default:
		return node.SetFault(kind)
	}
}

func endFault(ctx context.Context, node devnet.Node, kind fault.Kind) (err error) {
	switch kind {
	case kill, stop, emptyDisk:
	case tornLog:
		err = tearLogs(getDataPath(node))
	case fullDisk:
		err = node.Kill()
	case oldDisk:
		if err := node.Wipe(); err != nil {
			return err
		}
		err = os.Rename(getOldDataPath(node), getDataPath(node))
	case pause:
		return node.Resume()
	default:
		return node.SetFault(fault.None)
	}
	if err != nil {
		return err
	}
	return devnet.StartNodes(ctx, []devnet.Node{node})
}

// forbidWrites makes every write to a file fail, which needs no privileges, unlike a small file system.
func forbidWrites(ctx context.Context, node devnet.Node) error {
	pid, err := node.FindPID()
	if err != nil || pid == 0 {
		return errors.Join(fmt.Errorf("node=%s has no process", node.Name), err)
	}
	if output, err := exec.CommandContext(ctx, "prlimit", "--fsize=0", "--pid", strconv.Itoa(pid)).CombinedOutput(); err != nil {
		return fmt.Errorf("prlimit of util-linux: %w: %s", err, output)
	}
	return nil
}

// tearLogs ends the newest write-ahead log of each database, and each file that a round log appends to, with an incomplete record.
func tearLogs(dataPath string) error {
	newestLogs := map[string]string{}
	err := filepath.WalkDir(dataPath, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || entry.IsDir():
		case filepath.Ext(path) == ".log":
			newestLogs[filepath.Dir(path)] = path
		case filepath.Ext(path) == ".open":
			newestLogs[path] = path
		case entry.Name() == "write-ahead-0" || entry.Name() == "write-ahead-1":
			err = tearWriteAheadFile(path)
		}
		return err
	})
	if len(newestLogs) == 0 {
		return errors.Join(fmt.Errorf("%s holds no write-ahead log", dataPath), err)
	}
	for _, path := range newestLogs {
		if filepath.Base(path) == store.PreallocatedLogName {
			err = errors.Join(err, tearPreallocatedLog(path))
			continue
		}
		log, openErr := os.OpenFile(path, os.O_RDWR|os.O_APPEND, 0)
		if openErr != nil {
			return openErr
		}
		_, copyErr := io.Copy(log, io.NewSectionReader(log, 0, tornRecordBytes))
		err = errors.Join(err, copyErr, log.Close())
	}
	return err
}

// tearPreallocatedLog adds the incomplete record to the last sector of the newest log, in both copies. If that is
// full, the log usually ends with an incomplete record already.
func tearPreallocatedLog(path string) error {
	logs, err := walfile.Open(vfs.Default, path)
	if err != nil {
		return err
	}
	records, err := logs.ReadCompressedLog(slices.Max(append(logs.ListLogs(), 0)))
	if err != nil || len(records) == 0 {
		return err
	}
	records = records[:min(len(records), tornRecordBytes)]
	// A raw block of Zstandard has a header of 3 bytes, with its size above 3 zero bits.
	rawBlock := slices.Concat(binary.LittleEndian.AppendUint32(nil, uint32(len(records))<<3)[:3], records)
	return errors.Join(extendLastSector(path, rawBlock), extendLastSector(path+walfile.MirrorSuffix, rawBlock))
}

func extendLastSector(path string, payload []byte) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var last sector.Sector
	var lastOffset int64
	for offset := int64(0); offset < int64(len(content)); offset += sector.SizeBytes {
		if s, _ := sector.Decode(content, offset); cmp.Or(cmp.Compare(s.ID, last.ID), cmp.Compare(s.Tag, last.Tag)) > 0 {
			last, lastOffset = s, offset
		}
	}
	last.Payload = slices.Concat(last.Payload, payload)
	last.Payload = last.Payload[:min(len(last.Payload), sector.MaxPayloadBytes)]
	copy(content[lastOffset:], sector.Append(nil, lastOffset, last))
	return os.WriteFile(path, content, 0o600)
}

// tearWriteAheadFile writes only the first sector of a further group to a write-ahead file of a round log.
func tearWriteAheadFile(path string) error {
	const pageBytes = 4 << 10
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	header, _ := sector.Decode(content, 0)
	for offset := int64(pageBytes); offset < int64(len(content)); offset += pageBytes {
		if first, _ := sector.Decode(content, offset); first.ID != header.ID {
			torn := sector.Sector{ID: header.ID, Tag: pageBytes / sector.SizeBytes, Payload: content[:tornRecordBytes]}
			copy(content[offset:], sector.Append(nil, offset, torn))
			break
		}
	}
	return os.WriteFile(path, content, 0o600)
}
