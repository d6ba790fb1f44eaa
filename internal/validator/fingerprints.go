package validator

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/maren-ledger/maren/protocol"
)

const (
	fingerprintBytes      = 8
	fingerprintRowHeights = 64
	fingerprintRowBytes   = fingerprintRowHeights * fingerprintBytes
	// A page is the unit in which validators copy fingerprints. Page 0 starts at height 0, which has none.
	fingerprintPageHeights = 1 << 16
	fingerprintPageBytes   = fingerprintPageHeights * fingerprintBytes
)

// fingerprint is the prefix of a block's hash, or zero if that is unknown. Neither pruning nor a checkpoint
// sync deletes it, so a validator can compare a reported block of any height with its own chain.
type fingerprint [fingerprintBytes]byte

func (f fingerprint) isKnown() bool { return f != fingerprint{} }

// fingerprintList holds the fingerprints of consecutive heights.
type fingerprintList []byte

func (l fingerprintList) getFingerprint(index uint64) fingerprint {
	if uint64(len(l)) < (index+1)*fingerprintBytes {
		return fingerprint{}
	}
	return fingerprint(l[index*fingerprintBytes:])
}

func (l fingerprintList) setFingerprint(index uint64, value fingerprint) {
	copy(l[index*fingerprintBytes:], value[:])
}

func encodeFingerprintKey(height uint64) []byte {
	return encodeKey(fingerprintPrefix, height-height%fingerprintRowHeights)
}

// loadPaddedValue returns sizeBytes bytes, which are zero if key is absent.
func (a archive) loadPaddedValue(key []byte, sizeBytes int) ([]byte, error) {
	padded := make([]byte, sizeBytes)
	value, closer, err := a.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return padded, nil
	} else if err != nil {
		return padded, err
	}
	copy(padded, value)
	return padded, closer.Close()
}

func (a archive) loadFingerprint(height uint64) (fingerprint, error) {
	row, err := a.loadPaddedValue(encodeFingerprintKey(height), fingerprintRowBytes)
	return fingerprintList(row).getFingerprint(height % fingerprintRowHeights), err
}

// saveFingerprints stores the known entries of list, whose first entry is that of firstHeight.
func (a archive) saveFingerprints(firstHeight uint64, list fingerprintList) error {
	a.fingerprintMutex.Lock()
	defer a.fingerprintMutex.Unlock()
	for height, endHeight := firstHeight, firstHeight+uint64(len(list)/fingerprintBytes); height < endHeight; {
		key, isChanged := encodeFingerprintKey(height), false
		row, err := a.loadPaddedValue(key, fingerprintRowBytes)
		if err != nil {
			return err
		}
		for rowEnd := min(decodeNumber(key)+fingerprintRowHeights, endHeight); height < rowEnd; height++ {
			if value := list.getFingerprint(height - firstHeight); value.isKnown() {
				fingerprintList(row).setFingerprint(height%fingerprintRowHeights, value)
				isChanged = true
			}
		}
		if isChanged {
			if err := a.Set(key, row, pebble.NoSync); err != nil {
				return err
			}
		}
	}
	return nil
}

// loadFingerprintPage returns a page up to its last stored row.
func (a archive) loadFingerprintPage(pageIndex uint32) (page fingerprintList, hasEarlierPages bool, err error) {
	firstHeight := uint64(pageIndex) * fingerprintPageHeights
	rows, err := a.openIterator(protocol.KeyRange{Start: []byte(fingerprintPrefix), End: encodeFingerprintKey(firstHeight + fingerprintPageHeights)})
	if err != nil {
		return nil, false, err
	}
	defer func() { err = errors.Join(err, rows.Close()) }()
	if !rows.First() {
		return nil, false, nil
	}
	hasEarlierPages = decodeNumber(rows.Key()) < firstHeight
	for rows.SeekGE(encodeFingerprintKey(firstHeight)); rows.Valid(); rows.Next() {
		offset := int(decodeNumber(rows.Key())-firstHeight) * fingerprintBytes
		page = append(page, make([]byte, offset-len(page))...)
		page = append(page, rows.Value()...)
	}
	return page, hasEarlierPages, nil
}

// loadFingerprintGapEnd returns a height from which on every block has its fingerprint.
func (a archive) loadFingerprintGapEnd() (uint64, error) {
	value, err := a.loadPaddedValue([]byte(fingerprintGapEndKey), len(encodeKey("", 0)))
	return decodeNumber(value), err
}

func (a archive) saveFingerprintGapEnd(height uint64) error {
	return a.Set([]byte(fingerprintGapEndKey), encodeKey("", height), pebble.Sync)
}

// indexStoredBlocks saves the fingerprints of the blocks that a checkpoint sync or an earlier release has stored.
func (a archive) indexStoredBlocks() error {
	baseHeight := max(a.blocks.GetBaseHeight(), 1)
	// Fingerprints of stored blocks are written in ascending order, so the missing ones end at the latest block.
	firstHeight := a.blocks.GetHeight() + 1
	for ; firstHeight > baseHeight; firstHeight-- {
		if previous, err := a.loadFingerprint(firstHeight - 1); err != nil {
			return err
		} else if previous.isKnown() {
			break
		}
	}
	if firstHeight == baseHeight && baseHeight > 1 {
		if err := a.saveFingerprintGapEnd(baseHeight); err != nil {
			return err
		}
	}
	var list fingerprintList
	for height := firstHeight; height <= a.blocks.GetHeight(); height++ {
		hash := a.blocks.LoadBlockHash(height)
		list = append(list, hash[:fingerprintBytes]...)
	}
	return a.saveFingerprints(firstHeight, list)
}
