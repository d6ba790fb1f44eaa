package compute

import (
	"context"
	"fmt"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/storage/objectstore"
)

// openArchiveStore returns nil if node.toml names no store. It sends no request.
func openArchiveStore(directory *nodedir.Directory) (*objectstore.Store, error) {
	settings := directory.Config.Compute.ArchiveStore
	if settings == nil {
		return nil, nil
	}
	credentials, err := directory.ReadArchiveCredentials()
	if err != nil {
		return nil, err
	}
	bucket, err := objectstore.NewS3Bucket(objectstore.S3Config{
		Endpoint: settings.Endpoint, Bucket: settings.Bucket, Region: settings.GetRegion(),
		AccessKeyID: credentials.AccessKeyID, SecretAccessKey: credentials.SecretAccessKey,
	})
	if err != nil {
		return nil, fmt.Errorf("compute.archive_store: %w", err)
	}
	return objectstore.New(bucket, settings.GetCacheBytes()), nil
}

// deleteArchivedObjects follows the deletion of a delisted copy, which held their keys.
func (n *node) deleteArchivedObjects(ctx context.Context, runtime string) {
	if n.ArchiveStore == nil {
		return
	}
	if err := n.ArchiveStore.DeletePrefix(ctx, n.Directory.GetArchivePrefix(runtime)); err != nil {
		n.Logger.Error("objects of a delisted copy remain in the archive store, without their keys; delete them", "runtime", runtime, "error", err)
	}
}
