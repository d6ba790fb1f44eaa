package roundlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/maren-ledger/maren/internal/storage/store"
)

const (
	mergedIndexSuffix = ".ids"
	// incompleteIndexSuffix marks the file that a merge is writing.
	incompleteIndexSuffix = ".merging"
)

// mergedIndex is a file with the ID tables of several sealed segments in one table, so that a lookup reads one page for
// all of them. A row has the first 48 bits of an ID, and the position of its segment among the members. The
// segments keep their own tables, so the loss of this file costs only time. It is immutable.
type mergedIndex struct {
	number uint64
	// level is 1 for a merge of segments, and 2 for a merge of indexes.
	level   uint32
	members []indexMember
	rows    table
}

// indexMember identifies the content of a segment, whose number alone may be reused after pruning.
type indexMember struct {
	Number    uint64
	Bounds    roundBounds
	SizeBytes uint32
}

// indexHeader is stored in big-endian order. The members and the first keys of the pages follow it.
type indexHeader struct {
	Level, MemberCount uint32
	Rows               extent
}

func (s segment) describeMember() indexMember {
	return indexMember{s.number, s.roundBounds, s.sizeBytes}
}

func (s *stream) getIndexName(number uint64) string {
	return fmt.Sprintf("%s-%08d%s", s.name, number, mergedIndexSuffix)
}

// openIndex returns a reader that does not report damage.
func (s *stream) openIndex(number uint64) (*segmentReader, error) {
	name := s.getIndexName(number)
	file, err := s.directory.fs.Open(s.directory.getPath(name))
	if err != nil {
		return nil, err
	}
	silent := &directory{fs: s.directory.fs, path: s.directory.path}
	return &segmentReader{segment: segment{number: number}, directory: silent, name: name, file: file}, nil
}

// loadIndexes requires that the sealed segments are loaded. It deletes the indexes that are incomplete, damaged or unused.
func (s *stream) loadIndexes(fileNames []string) error {
	var uselessNames []string
	// A later index replaces an earlier one.
	for _, name := range slices.Sorted(slices.Values(fileNames)) {
		if name == s.name+incompleteIndexSuffix {
			uselessNames = append(uselessNames, name)
		}
		digits := strings.TrimSuffix(strings.TrimPrefix(name, s.name+"-"), mergedIndexSuffix)
		number, err := strconv.ParseUint(digits, 10, 64)
		if err != nil || name != s.getIndexName(number) {
			continue
		}
		s.lastIndexNumber = max(s.lastIndexNumber, number)
		if loaded, err := s.loadIndex(number); store.IsCorrupt(err) {
			uselessNames = append(uselessNames, name)
		} else if err != nil {
			return err
		} else {
			s.publishIndex(loaded)
		}
	}
	return errors.Join(s.directory.removeFiles(uselessNames...), s.removeUnusedIndexes())
}

func (s *stream) loadIndex(number uint64) (*mergedIndex, error) {
	reader, err := s.openIndex(number)
	if err != nil {
		return nil, err
	}
	defer reader.close()
	info, err := s.directory.fs.Stat(s.directory.getPath(reader.name))
	if err != nil {
		return nil, err
	}
	reader.sizeBytes = uint32(info.Size())
	summary, err := reader.readSummary()
	if err != nil {
		return nil, err
	}
	var header indexHeader
	if binary.Read(summary, binary.BigEndian, &header) != nil || header.MemberCount > maxIndexMembers {
		return nil, reader.reportDamage(0)
	}
	loaded := &mergedIndex{number: number, level: header.Level, members: make([]indexMember, header.MemberCount), rows: table{extent: header.Rows}}
	loaded.rows.firstKeys = make([]uint64, loaded.rows.countPages())
	if binary.Read(summary, binary.BigEndian, loaded.members) != nil || binary.Read(summary, binary.BigEndian, loaded.rows.firstKeys) != nil {
		return nil, reader.reportDamage(0)
	}
	return loaded, nil
}

// publishIndex makes lookups use added for those of its members that are unchanged.
func (s *stream) publishIndex(added *mergedIndex) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.indexes = append(s.indexes, added)
	for _, member := range added.members {
		if position, found := s.searchSegments(member.Number); found && s.segments[position].describeMember() == member {
			s.segments[position].merged = added
		}
	}
}

// discardIndex makes lookups read the members' own tables, until the next merge.
func (s *stream) discardIndex(discarded *mergedIndex) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for position := range s.segments {
		if s.segments[position].merged == discarded {
			s.segments[position].merged = nil
		}
	}
}

// removeUnusedIndexes need not be durable, since the next start repeats it.
func (s *stream) removeUnusedIndexes() error {
	for _, name := range s.withdrawUnusedIndexes() {
		if err := s.directory.fs.Remove(s.directory.getPath(name)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (s *stream) withdrawUnusedIndexes() (names []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.indexes = slices.DeleteFunc(s.indexes, func(held *mergedIndex) bool {
		isUnused := !slices.ContainsFunc(held.members, func(member indexMember) bool {
			position, found := s.searchSegments(member.Number)
			return found && s.segments[position].merged == held
		})
		if isUnused {
			names = append(names, s.getIndexName(held.number))
		}
		return isUnused
	})
	return names
}

// searchIndex returns the numbers of the members that may have an entry that starts with prefix.
func (s *stream) searchIndex(source *mergedIndex, prefix idEntry) (numbers []uint64, _ error) {
	reader, err := s.openIndex(source.number)
	if err == nil {
		defer reader.close()
		err = reader.scanTable(source.rows, idEntryBytes, prefix, prefix|maxRoundSpan, func(row []byte) {
			if position := binary.BigEndian.Uint64(row) & maxRoundSpan; position < uint64(len(source.members)) {
				numbers = append(numbers, source.members[position].Number)
			}
		})
	}
	// A merge may have replaced the file.
	if !errors.Is(err, os.ErrNotExist) && !store.IsCorrupt(err) {
		return numbers, err
	}
	s.discardIndex(source)
	for _, member := range source.members {
		numbers = append(numbers, member.Number)
	}
	return numbers, nil
}
