package store

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// Some of the deleted keys are the first of a page, or share most of their bytes with no other key.
func TestStepsOfARewriteEraseKeysFromEveryLevelOfPages(t *testing.T) {
	fs := vfs.NewMem()
	s, rows := openStore(t, Options{FS: fs}), model{}
	for range 3000 {
		rows[rand.Text()] = "value"
	}
	inserted := rows.buildLog()
	commitLog(t, s, inserted)
	require.NoError(t, s.Flush())
	deletion := &pb.WriteLog{}
	for index, write := range inserted.Writes {
		if index%2 == 0 {
			deletion.Writes = append(deletion.Writes, &pb.Write{Key: write.Key, Deleted: true})
		}
	}
	latest := commitLog(t, s, deletion)
	require.NoError(t, s.Flush())
	require.True(t, hasBytesInAnyFile(t, fs, string(deletion.Writes[1].Key[4:])))

	limit := time.Now().Add(-time.Hour)
	retiredBytes, _, err := s.RewriteOldestFile(limit)
	require.NoError(t, err)
	require.Zero(t, retiredBytes)
	s.LimitFileTimes(limit.Add(-time.Second))
	for oldestTime := (time.Time{}); oldestTime.Before(limit); {
		retiredBytes, oldestTime, err = s.RewriteOldestFile(limit)
		require.NoError(t, err)
		require.Positive(t, retiredBytes)
	}
	for _, write := range deletion.Writes {
		require.False(t, hasBytesInAnyFile(t, fs, string(write.Key[4:])))
	}
	requireState(t, rows.applyLog(deletion), latest)
}
