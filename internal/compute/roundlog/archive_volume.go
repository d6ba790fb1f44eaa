package roundlog

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/maren-ledger/maren/internal/storage/objectstore"
)

const (
	manifestSuffix        = ".volume"
	manifestFormatVersion = 1
	// keysPerPage keys of 8 bytes fill a page of a table.
	keysPerPage = tablePageBytes / 8
)

// volumeID starts with the time of the volume's creation, and ends with random bytes.
type volumeID [16]byte

type memberState uint8

const (
	// A memberGarbage may have an object, which is incomplete or no longer needed.
	memberGarbage memberState = iota
	memberStored
	memberDeleted
)

// volumeMember is a sealed segment with an object of its own. It is stored in big-endian order.
type volumeMember struct {
	Segment indexMember
	// NewestUnixMs is when its last round was finalized.
	NewestUnixMs int64
	// Key is zero unless State is memberStored, so that a deleted object is unreadable in every copy of the bucket.
	Key   objectstore.Key
	State memberState
}

// roundRun is a range of consecutive rounds in the member at Position. It is stored in big-endian order.
type roundRun struct {
	FirstRound, LastRound uint64
	Position              uint32
}

func (r roundRun) holdsRound(number uint64) bool {
	return r.FirstRound <= number && number <= r.LastRound
}

// manifestHeader is stored in big-endian order. The members, the runs and indexKeys follow it.
type manifestHeader struct {
	FormatVersion         uint32
	ID                    volumeID
	MemberCount, RunCount uint32
	// IndexSeed is random, and seeds the checksums of the index, so that no other index passes them.
	IndexSeed uint64
	// IndexRows is the table of a mergedIndex, and IndexPages a table with the first key of each of its pages.
	IndexRows, IndexPages extent
}

// volume describes up to maxIndexMembers segments that moved together. It has two local files: a manifest, which holds
// these fields, and an index of transaction IDs. It is immutable once it is published.
type volume struct {
	manifestHeader
	members []volumeMember
	// runs covers the stored members, and is sorted by FirstRound.
	runs []roundRun
	// indexKeys holds the first key of each page of IndexPages.
	indexKeys []uint64

	// stored describes the stored members, and remaining those that may have an object.
	stored     usage
	remaining  roundBounds
	hasGarbage bool
}

func (id volumeID) getFileName(suffix string) string { return fmt.Sprintf("%x%s", id, suffix) }

func (a *archive) getObject(source *volume, position uint32) objectstore.Object {
	member := source.members[position]
	return objectstore.Object{
		Name: fmt.Sprintf("%s%x-%03d", a.Prefix, source.ID, position), Key: member.Key, SizeBytes: int64(member.Segment.SizeBytes),
	}
}

// withStates returns a copy in which each member has the state that getState returns.
func (v *volume) withStates(getState func(position uint32, member volumeMember) memberState) *volume {
	changed := *v
	changed.members = slices.Clone(v.members)
	for position := range changed.members {
		member := &changed.members[position]
		if member.State = getState(uint32(position), *member); member.State != memberStored {
			member.Key = objectstore.Key{}
		}
	}
	changed.runs = slices.DeleteFunc(slices.Clone(v.runs), func(run roundRun) bool { return changed.members[run.Position].State != memberStored })
	slices.SortFunc(changed.runs, func(a, b roundRun) int { return cmp.Compare(a.FirstRound, b.FirstRound) })
	changed.summarizeMembers()
	return &changed
}

func (v *volume) summarizeMembers() {
	v.stored, v.remaining, v.hasGarbage = usage{roundBounds: emptyBounds}, emptyBounds, false
	for _, member := range v.members {
		if member.State == memberStored {
			v.stored.addBounds(member.Segment.Bounds)
			v.stored.sizeBytes += uint64(member.Segment.SizeBytes)
		}
		if member.State != memberDeleted {
			v.remaining.addBounds(member.Segment.Bounds)
		}
		v.hasGarbage = v.hasGarbage || member.State == memberGarbage
	}
}

func (v *volume) encodeManifest() (content []byte) {
	header := v.manifestHeader
	header.FormatVersion, header.MemberCount, header.RunCount = manifestFormatVersion, uint32(len(v.members)), uint32(len(v.runs))
	for _, values := range []any{header, v.members, v.runs, v.indexKeys} {
		content = appendFixed(content, values)
	}
	return content
}

func (a *archive) loadManifest(name string) (*volume, error) {
	content, err := a.directory.readCheckedFile(name)
	if err != nil {
		return nil, err
	}
	loaded, reader := &volume{}, bytes.NewReader(content)
	if binary.Read(reader, binary.BigEndian, &loaded.manifestHeader) != nil {
		return nil, a.directory.reportDamage(name, "the header is incomplete")
	}
	if loaded.FormatVersion != manifestFormatVersion {
		return nil, fmt.Errorf("file=%s has format_version=%d, expected %d", name, loaded.FormatVersion, manifestFormatVersion)
	}
	if name != loaded.ID.getFileName(manifestSuffix) {
		return nil, a.directory.reportDamage(name, "the file has been renamed")
	}
	loaded.members, loaded.runs = make([]volumeMember, loaded.MemberCount), make([]roundRun, loaded.RunCount)
	loaded.indexKeys = make([]uint64, table{extent: loaded.IndexPages}.countPages())
	for _, values := range []any{loaded.members, loaded.runs, loaded.indexKeys} {
		if binary.Read(reader, binary.BigEndian, values) != nil {
			return nil, a.directory.reportDamage(name, "the content is incomplete")
		}
	}
	loaded.summarizeMembers()
	return loaded, nil
}

// saveVolume durably adds or replaces a volume, and publishes it. It deletes one that has no object left.
func (a *archive) saveVolume(saved *volume) error {
	volumes := slices.Clone(a.listVolumes())
	index := slices.IndexFunc(volumes, func(held *volume) bool { return held.ID == saved.ID })
	if index < 0 {
		index, volumes = len(volumes), append(volumes, nil)
	}
	if saved.remaining.isEmpty() {
		a.publishVolumes(slices.Delete(volumes, index, index+1))
		a.setIndexDamage(saved.ID, false)
		if err := a.directory.fs.RemoveAll(a.directory.getPath(saved.ID.getFileName(mergedIndexSuffix))); err != nil {
			return err
		}
		return a.directory.removeFiles(saved.ID.getFileName(manifestSuffix))
	}
	if err := a.directory.writeCheckedFile(saved.ID.getFileName(manifestSuffix), saved.encodeManifest()); err != nil {
		// The file may have either content, so no later step may rely on the previous one.
		a.maintenance.unsavedVolume = saved
		return err
	}
	volumes[index] = saved
	a.publishVolumes(volumes)
	return nil
}

// writeVolumeIndex sets the index fields of an unpublished volume. members has the ID table of each of its members.
func (a *archive) writeVolumeIndex(ctx context.Context, target *volume, members []segment, readMember memberReader) error {
	var seed [8]byte
	rand.Read(seed[:])
	merged := &mergedIndex{number: binary.BigEndian.Uint64(seed[:])}
	path := a.directory.getPath(target.ID.getFileName(mergedIndexSuffix))
	file, err := a.directory.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = writeIndexRows(ctx, file, merged, members, readMember); err == nil {
		content, pages := appendTable(nil, appendIDEntries(nil, merged.rows.firstKeys), merged.number, merged.rows.SizeBytes)
		target.IndexSeed, target.IndexRows, target.IndexPages, target.indexKeys = merged.number, merged.rows.extent, pages.extent, pages.firstKeys
		err = completeIndexFile(file, merged, content)
	}
	// A power loss must not keep the manifest without the name of its index.
	return errors.Join(err, file.Close(), a.directory.syncNames())
}

// searchVolumeIndex returns the positions of the members that may have an entry that starts with prefix. It reads two pages.
func (a *archive) searchVolumeIndex(source *volume, prefix idEntry) (positions []uint32, _ error) {
	name := source.ID.getFileName(mergedIndexSuffix)
	file, err := a.directory.fs.Open(a.directory.getPath(name))
	if err != nil {
		return nil, err
	}
	reader := &segmentReader{segment: segment{number: source.IndexSeed}, directory: a.directory, name: name, file: file}
	defer reader.close()
	lastKey := prefix | maxRoundSpan
	index, _ := slices.BinarySearch(source.indexKeys, prefix)
	for index = max(0, index-1); index < len(source.indexKeys) && source.indexKeys[index] <= lastKey; index++ {
		rows := table{extent: source.IndexRows.slicePages(uint32(index)*keysPerPage, keysPerPage)}
		page := table{extent: source.IndexPages.slicePages(uint32(index), 1), firstKeys: source.indexKeys[index : index+1]}
		if err := reader.scanTable(page, 8, 0, math.MaxUint64, func(row []byte) {
			rows.firstKeys = append(rows.firstKeys, binary.BigEndian.Uint64(row))
		}); err != nil {
			return nil, err
		}
		if err := reader.scanTable(rows, idEntryBytes, prefix, lastKey, func(row []byte) {
			positions = append(positions, uint32(binary.BigEndian.Uint64(row)&maxRoundSpan))
		}); err != nil {
			return nil, err
		}
	}
	slices.Sort(positions)
	return slices.Compact(positions), nil
}
