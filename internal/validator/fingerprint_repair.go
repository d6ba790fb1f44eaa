package validator

import (
	"cmp"
	"context"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// A source's timeout doubles within these bounds whenever it expires. The maximum suffices for 53 kbit/s.
	minFingerprintPageTimeout = 5 * time.Second
	maxFingerprintPageTimeout = 80 * time.Second
	// The interval between two conclusive passes doubles within these bounds. Blocks that an earlier release
	// has pruned leave a gap that no pass closes.
	minFingerprintRepairInterval = time.Second
	maxFingerprintRepairInterval = 10 * time.Minute
)

// repairFingerprints copies the fingerprints that a checkpoint sync has skipped. It returns once none is missing.
func (v *validator) repairFingerprints(ctx context.Context) error {
	timeouts := map[string]time.Duration{}
	for interval := minFingerprintRepairInterval; ; {
		isComplete, isConclusive, err := v.copyMissingFingerprints(ctx, timeouts)
		if err != nil {
			return err
		}
		// A sync may have skipped the height of the stored block.
		if stored := v.evidence.stored.Load(); stored != nil {
			if _, err := v.storeEvidence(stored); err != nil {
				return err
			}
		}
		if isComplete || isConclusive {
			v.hasSoughtFingerprints.Store(true)
			interval = min(2*interval, maxFingerprintRepairInterval)
		}
		if isComplete || wait.Sleep(ctx, interval) != nil {
			return nil
		}
	}
}

// copyMissingFingerprints is conclusive if more than two thirds of the validators have supplied all that they hold.
func (v *validator) copyMissingFingerprints(ctx context.Context, timeouts map[string]time.Duration) (isComplete, isConclusive bool, err error) {
	consensusKeys, err := v.archive.blocks.LoadConsensusKeys(v.archive.blocks.GetHeight() + 1)
	if err != nil {
		return false, false, err
	}
	connections := transport.NewConnections(v.directory.Keys.Node, v.registry.getRegistry)
	defer connections.Close()
	copier := fingerprintCopier{archive: v.archive, validatorCount: len(consensusKeys), timeouts: timeouts}
	copier.fetchPage = func(ctx context.Context, source string, request *pb.FingerprintsRequest) (*pb.Fingerprints, error) {
		connection, err := connections.Get(source)
		if err != nil {
			return nil, err
		}
		return pb.NewSyncServiceClient(connection).FetchFingerprints(ctx, request)
	}
	for _, source := range v.registry.getRegistry().ListValidators() {
		if source.Name != v.name && v.countMembers([]string{source.Name}, consensusKeys) > 0 {
			copier.sources = append(copier.sources, &fingerprintSource{name: source.Name})
		}
	}
	rand.Shuffle(len(copier.sources), func(i, j int) { copier.sources[i], copier.sources[j] = copier.sources[j], copier.sources[i] })
	memberCount := len(copier.sources) + v.countMembers([]string{v.name}, consensusKeys)
	isComplete, err = copier.copyPages(ctx)
	return isComplete, 3*(memberCount-copier.failureCount) > 2*len(consensusKeys), err
}

// fingerprintCopier makes one pass. No signature covers a fingerprint, and a wrong one would let a genuine block
// halt the validator. It therefore stores only those that more than a third of validatorCount supply.
type fingerprintCopier struct {
	archive        archive
	validatorCount int
	// sources have voting power.
	sources      []*fingerprintSource
	fetchPage    func(ctx context.Context, source string, request *pb.FingerprintsRequest) (*pb.Fingerprints, error)
	failureCount int
	// timeouts holds the raised timeout of each source, and outlasts the pass.
	timeouts map[string]time.Duration
}

type fingerprintSource struct {
	name       string
	maxLatency time.Duration
	// isExhausted is set once the source has failed, or holds no earlier page.
	isExhausted bool
}

// pageVersion is one distinct answer to the requests for a page.
type pageVersion struct {
	page        fingerprintList
	sourceCount int
}

// copyPages starts at the newest page with a gap.
func (c *fingerprintCopier) copyPages(ctx context.Context) (isComplete bool, err error) {
	endHeight, err := c.archive.loadFingerprintGapEnd()
	if err != nil {
		return false, err
	}
	for isComplete = true; endHeight > 1 && 3*len(c.sources) > c.validatorCount; {
		pageIndex := uint32((endHeight - 1) / fingerprintPageHeights)
		isPageComplete, err := c.copyPage(ctx, pageIndex, endHeight)
		if err != nil {
			return false, err
		}
		endHeight = uint64(pageIndex) * fingerprintPageHeights
		if isComplete = isComplete && isPageComplete; isComplete {
			err = c.archive.saveFingerprintGapEnd(endHeight)
		} else {
			err = c.archive.syncLog()
		}
		if err != nil {
			return false, err
		}
		c.sources = slices.DeleteFunc(c.sources, func(source *fingerprintSource) bool { return source.isExhausted })
		slices.SortStableFunc(c.sources, func(a, b *fingerprintSource) int { return cmp.Compare(a.maxLatency, b.maxLatency) })
	}
	return isComplete && endHeight <= 1, nil
}

// copyPage asks one source after another, until the page has no gap below endHeight.
func (c *fingerprintCopier) copyPage(ctx context.Context, pageIndex uint32, endHeight uint64) (isComplete bool, err error) {
	own, _, err := c.archive.loadFingerprintPage(pageIndex)
	if err != nil {
		return false, err
	}
	firstHeight := uint64(pageIndex) * fingerprintPageHeights
	var missingIndexes []uint64
	for height := max(firstHeight, 1); height < endHeight; height++ {
		if !own.getFingerprint(height - firstHeight).isKnown() {
			missingIndexes = append(missingIndexes, height-firstHeight)
		}
	}
	versions, copied := map[protocol.Hash]*pageVersion{}, make(fingerprintList, fingerprintPageBytes)
	for sourceIndex, source := range c.sources {
		if len(missingIndexes) == 0 {
			break
		}
		page := c.fetchVersion(ctx, source, pageIndex, versions)
		if len(page) == 0 || 3*(sourceIndex+1) <= c.validatorCount {
			continue
		}
		missingIndexes = slices.DeleteFunc(missingIndexes, func(index uint64) bool {
			value := page.getFingerprint(index)
			if !value.isKnown() || 3*countSources(versions, index, value) <= c.validatorCount {
				return false
			}
			copied.setFingerprint(index, value)
			return true
		})
	}
	return len(missingIndexes) == 0, c.archive.saveFingerprints(firstHeight, copied)
}

func countSources(versions map[protocol.Hash]*pageVersion, index uint64, value fingerprint) (sourceCount int) {
	for _, version := range versions {
		if version.page.getFingerprint(index) == value {
			sourceCount += version.sourceCount
		}
	}
	return sourceCount
}

// fetchVersion counts the source's page in versions and returns it, or nil after a failure.
func (c *fingerprintCopier) fetchVersion(
	ctx context.Context, source *fingerprintSource, pageIndex uint32, versions map[protocol.Hash]*pageVersion,
) fingerprintList {
	timeout := max(c.timeouts[source.name], minFingerprintPageTimeout)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, startTime := &pb.FingerprintsRequest{PageIndex: pageIndex}, time.Now()
	for hash := range versions {
		request.HeldPageHashes = append(request.HeldPageHashes, hash[:])
	}
	response, err := c.fetchPage(ctx, source.name, request)
	source.maxLatency, source.isExhausted = max(source.maxLatency, time.Since(startTime)), !response.GetHasEarlierPages()
	if err != nil {
		if time.Since(startTime) >= timeout || status.Code(err) == codes.DeadlineExceeded {
			c.timeouts[source.name] = min(2*timeout, maxFingerprintPageTimeout)
		}
		// An earlier release holds no fingerprints.
		if status.Code(err) != codes.Unimplemented {
			c.failureCount++
		}
		return nil
	}
	page := response.Page[:min(len(response.Page), fingerprintPageBytes)]
	hash := sha256.Sum256(page)
	if len(response.HeldPageHash) == protocol.HashSize {
		if hash = protocol.Hash(response.HeldPageHash); versions[hash] == nil {
			return nil
		}
	}
	if versions[hash] == nil {
		versions[hash] = &pageVersion{page: slices.Clone(page)}
	}
	versions[hash].sourceCount++
	return versions[hash].page
}
