package workload

import (
	"strings"

	"github.com/maren-ledger/maren/internal/testing/load/trace"
	"github.com/maren-ledger/maren/protocol"
)

const (
	recentKeyCount = 4096
	auditKeyCount  = 256
	auditScanCount = 32
	// auditScanBytes bounds the large and preloaded texts in the answer of one scan.
	auditScanBytes    = 512 << 10
	prefixReadPercent = 20
	prefixReadLimit   = 10
	// absentKey is read until a transaction has used a key.
	absentKey = "absent"
)

type keySample struct {
	key string
	// payer is set for a claim.
	payer string
}

// keySamples holds bounded samples of the keys that transactions use. A key occurs once for each
// use, so reads inherit the skew of the writes.
type keySamples struct {
	// recent is a ring of the latest uses, and uniform a reservoir sample of all uses.
	recent   [recentKeyCount]keySample
	uniform  [auditKeyCount]string
	useCount int
}

// recordKey samples the key that consists of parts.
func (r *runtime) recordKey(parts ...string) {
	r.recordSample(keySample{key: strings.Join(parts, "/")})
}

func (r *runtime) recordSample(sample keySample) {
	index := r.keys.useCount
	r.keys.useCount++
	r.keys.recent[index%recentKeyCount] = sample
	if index >= auditKeyCount {
		index = r.random.IntN(r.keys.useCount)
	}
	if index < auditKeyCount {
		r.keys.uniform[index] = sample.key
	}
}

// drawRead reads a preloaded or recently used key, or lists the keys that share its last separator's prefix.
func (r *runtime) drawRead() trace.Request {
	sample := keySample{key: absentKey}
	if r.PreloadCount > 0 && r.drawPercent(preloadedPercent) {
		sample = r.application.getPreloaded(r, r.random.IntN(r.PreloadCount)).sample
	} else if r.keys.useCount > 0 {
		sample = r.keys.recent[r.random.IntN(min(r.keys.useCount, recentKeyCount))]
	}
	read := &trace.Read{Key: sample.key}
	if key := read.Key; r.drawPercent(prefixReadPercent) {
		read = &trace.Read{IsPrefix: true, Key: key[:strings.LastIndexByte(key, '/')+1], Limit: prefixReadLimit}
		if r.drawPercent(50) {
			read.After = key
		}
	}
	if r.application.drawReader != nil {
		return trace.Request{Account: r.application.drawReader(r, read, sample), Read: read}
	}
	return trace.Request{Account: r.drawAuditor(), Read: read}
}

// formatAuditor returns the account with which a member reads everything.
func formatAuditor(member string) string { return member + "-auditor" }

func (r *runtime) drawAuditor() string { return formatAuditor(r.members[r.drawZipf(r.auditorCount)]) }

// getAuditLimit returns the row limit of a scan.
func (r *runtime) getAuditLimit() int {
	textBytes := 1
	if r.LargeShare > 0 {
		textBytes = max(textBytes, r.LargeTextBytes)
	}
	if r.PreloadCount > 0 {
		textBytes = max(textBytes, r.PreloadTextBytes)
	}
	return min(protocol.MaxReadRows, auditScanBytes/textBytes)
}

// listAuditReads scans the start of every table, reads the sampled keys, and scans on from some.
func (r *runtime) listAuditReads() []*trace.Read {
	var reads []*trace.Read
	for _, prefix := range r.application.tablePrefixes {
		reads = append(reads, &trace.Read{IsPrefix: true, Key: prefix, Limit: r.getAuditLimit()})
	}
	for index, key := range r.keys.uniform[:min(r.keys.useCount, auditKeyCount)] {
		reads = append(reads, &trace.Read{Key: key})
		if index%(auditKeyCount/auditScanCount) == 0 {
			reads = append(reads, &trace.Read{IsPrefix: true, After: key, Limit: r.getAuditLimit()})
		}
	}
	return reads
}
